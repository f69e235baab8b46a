package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

const (
	// maxTries bounds the tries that a call has out at once, each at another node.
	maxTries = 6
	// maxRequestBytes keeps one request from breaking the connection that all share.
	maxRequestBytes = 2 << 20
	// maxDuration keeps every try of a write well within the ten minutes for
	// which a shard can always answer it. Safety does not rest on that.
	maxDuration = 3 * time.Minute
	// maxMargin is how much sooner than the caller a shard gives up, so that its
	// reason arrives in time, also from a busy node. A short call spares a fifth.
	maxMargin = 500 * time.Millisecond
	// slowAfter is when a call doubts a leader that is alive: it may be cut off
	// from the other replicas, though not from us.
	slowAfter = 150 * time.Millisecond
	// freeHops is how many hints a call follows without a pause. During a
	// handover two nodes may each name the other.
	freeHops = 2
	// maxRefusals bounds the retries of a write in doubt that is refused, but not for good.
	maxRefusals = 3
)

// A locator finds a request's shard by a copy of the catalog.
type locator func(*topology.View) (target, error)

type target struct {
	shard uint32
	// anyReplica says that a follower may be able to answer.
	anyReplica bool
	// pick, unless 0, picks the replica that is asked first.
	pick uint16
}

// call takes one request to its shard's leader, on its caller's goroutine.
//
// It keeps a try at the node that is believed to lead. If that node is suspect,
// down or slow, it also takes turns with the shard's other calls to try the other
// replicas, which serve it or say who leads. If they go on naming a node that the
// client cannot reach, one of them asks in its place. The first real answer ends it.
type call struct {
	// These two outlive the call, in the pool.
	events inbox
	timer  *time.Timer

	client  *Client
	request api.NativeRequest
	target  target
	view    *topology.View
	shard   *api.Shard
	route   *route

	tries []try
	// Nothing is sent to the leader before restUntil, nor to anyone after lastSend.
	slowAt, restUntil, lastSend, deadline time.Time
	hops, failures, refusals              int
	hedged                                bool
	// picked is the follower that has the call to itself, or nil.
	picked *link
	// inDoubt says that a try which is no longer out may have been received.
	inDoubt bool
	// setback is the latest reason why there is no answer yet.
	setback *api.Error
	space   [maxTries]try
}

type try struct {
	link  *link
	id    uint64
	retry bool
}

var idleCalls = sync.Pool{New: func() any {
	return &call{events: newInbox(), timer: time.NewTimer(maxDuration)}
}}

// newCall returns a call whose request the caller fills in before it calls do.
func (c *Client) newCall() *call {
	k := idleCalls.Get().(*call)
	k.client, k.tries = c, k.space[:0]
	return k
}

// do returns the call's answer. The call must not be used again.
func (k *call) do(ctx context.Context, locate locator) (*api.NativeReply, error) {
	defer k.release(ctx)
	k.request.Account = uint64(quota.FromContext(ctx))
	now := time.Now()
	timeout := min(k.client.deadline(ctx, now).Sub(now), maxDuration)
	k.slowAt, k.deadline = now.Add(slowAfter), now.Add(timeout)
	k.lastSend = k.deadline.Add(-min(timeout/5, maxMargin))
	retry := k.request.Write.GetRetry()
	reply, err := k.run(ctx, locate, retry)
	if err == nil {
		return reply, nil
	}
	// A request that is bad in itself was just as bad in the caller's earlier tries.
	malformed := k.route == nil && err.Code == api.Error_INVALID
	if k.request.Write != nil && (k.uncertain() || retry && !malformed) && !err.Logged && err.Code != api.Error_OUTCOME_UNKNOWN {
		err = err.InDoubt()
	}
	return nil, withCause(ctx, err)
}

func (k *call) release(ctx context.Context) {
	k.timer.Stop()
	for _, t := range k.tries {
		t.link.withdraw(t.id)
		// Tries that merely lost to another, or ran out of time, end soon enough by themselves.
		if errors.Is(ctx.Err(), context.Canceled) {
			t.link.cancel(t.id)
		}
	}
	// The event of a withdrawn try may be on its way, so such a call is not reused.
	if len(k.tries) == 0 && len(k.events) == 0 {
		*k = call{events: k.events, timer: k.timer}
		idleCalls.Put(k)
	}
}

func (k *call) run(ctx context.Context, locate locator, retry bool) (*api.NativeReply, *api.Error) {
	for ctx.Err() == nil {
		if k.view != k.client.view() {
			if err := k.locate(ctx, locate); err != nil {
				return nil, err
			}
		}
		k.inDoubt = k.inDoubt || retry
		now := time.Now()
		if k.picked != nil && (k.picked.suspect.Load() || k.tryAt(k.picked.node) < 0) {
			k.picked, k.restUntil = nil, time.Time{}
		}
		belief := k.route.belief.Load()
		if err := k.tryLeader(belief, now); err != nil {
			return nil, err
		}
		if !now.Before(k.deadline) || len(k.tries) == 0 && !now.Before(k.lastSend) {
			break
		}
		if e, ok := k.wait(ctx, belief, now); ok {
			if reply, err := k.settle(e); reply != nil || err != nil {
				return reply, err
			}
		}
	}
	if k.setback == nil {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "shard %d did not answer in time", k.target.shard)
	}
	return nil, k.setback
}

// locate aims the call by the newest copy of the catalog.
func (k *call) locate(ctx context.Context, locate locator) *api.Error {
	if size := k.request.SizeVT(); size > maxRequestBytes {
		return api.Errorf(api.Error_INVALID, "the request has %d bytes, and a record may have 400 KB at most", size)
	}
	var found target
	err := k.client.resolve(ctx, k.lastSend, func(view *topology.View) (err error) {
		if found, err = locate(view); err == nil && view.Shard(found.shard) == nil {
			err = api.Errorf(api.Error_UNAVAILABLE, "shard %d has not been placed yet", found.shard)
		}
		k.view = view
		return err
	})
	if err != nil {
		return err
	}
	if k.route != nil && found != k.target {
		if k.request.Write != nil && k.uncertain() {
			return api.Errorf(api.Error_UNAVAILABLE, "the table was dropped and created again")
		}
		// Tries at the old shard may still be answered, but say nothing of the new one.
		for _, t := range k.tries {
			t.link.withdraw(t.id)
		}
		k.events, k.tries = newInbox(), k.tries[:0]
	}
	first := k.route == nil
	k.target, k.shard = found, k.view.Shard(found.shard)
	k.route = k.client.route(k.shard)
	k.request.Shard, k.request.CatalogVersion = found.shard, k.view.Version
	if first && found.pick != 0 && len(k.shard.Members) > 0 {
		k.tryPicked(time.Now())
	}
	return nil
}

// uncertain reports whether any try so far may yet take effect, or may have.
func (k *call) uncertain() bool { return k.inDoubt || len(k.tries) > 0 }

func (k *call) tryAt(node uint32) int {
	return slices.IndexFunc(k.tries, func(t try) bool { return t.link.node == node })
}

// tryLeader sends a try to the leader if one is due. An error ends the call.
func (k *call) tryLeader(belief *belief, now time.Time) *api.Error {
	if k.tryAt(belief.leader) >= 0 || now.Before(k.restUntil) {
		return nil
	}
	link := k.client.link(belief.leader)
	switch err := k.send(link, belief.detours(now), now); {
	case err == nil:
	case k.client.crew.Life.Err() != nil:
		return closedError()
	case errors.Is(err, errLinkFull) && !link.suspect.Load():
		return api.Errorf(api.Error_OVERLOADED, "this client has too many requests waiting for one node; send fewer at once")
	default:
		k.rest(now, 0)
	}
	return nil
}

// tryPicked sends the first try to a follower, if the pick falls on one that is well.
// The leader gets its own once that has ended, or the follower is suspect or slow.
func (k *call) tryPicked(now time.Time) {
	node := k.shard.Members[int(k.target.pick)%len(k.shard.Members)].Node
	if link := k.client.link(node); node != k.route.belief.Load().leader && !link.suspect.Load() && k.send(link, false, now) == nil {
		k.picked, k.restUntil = link, k.slowAt
	}
}

// tryOthers sends a try to at most n replicas that have none and are not suspect.
// A suspect one gets it if there is no other, or it could never clear itself.
func (k *call) tryOthers(leader uint32, n int, now time.Time) {
	for _, suspects := range [...]bool{false, true} {
		sent := 0
		for i, node := 0, leader; i < len(k.shard.Members) && sent < n; i++ {
			if node = memberAfter(k.shard, node); node == leader || k.tryAt(node) >= 0 {
				continue
			}
			if link := k.client.link(node); link.suspect.Load() == suspects && k.send(link, false, now) == nil {
				sent++
			}
		}
		if sent > 0 {
			return
		}
	}
}

func (k *call) send(link *link, detour bool, now time.Time) error {
	if len(k.tries) == maxTries || !now.Before(k.lastSend) {
		return errLinkDown
	}
	k.request.TimeoutMs, k.request.Forward = uint32(k.lastSend.Sub(now).Milliseconds())+1, detour
	if write := k.request.Write; write != nil {
		// A try that is marked as a retry has its refusal logged, so that one ends the call.
		write.Retry = k.uncertain() || k.refusals > 0
	}
	id, err := link.send(&k.request, k.events, now)
	if err == nil {
		k.tries = append(k.tries, try{link, id, k.request.Write.GetRetry()})
	}
	return err
}

// rest keeps the call from the leader for a while. One that keeps failing may be
// going by a copy of the catalog that is behind.
func (k *call) rest(now time.Time, atLeast time.Duration) {
	const failuresToSuspect = 4
	k.restUntil = now.Add(atLeast + backoff(k.failures))
	if k.failures++; k.failures%failuresToSuspect == 0 {
		k.client.suspectCatalog(now)
	}
}

// wait returns the end of a try, or false when it is time to look again.
func (k *call) wait(ctx context.Context, belief *belief, now time.Time) (event, bool) {
	leader := k.client.link(belief.leader)
	lost := leader.suspect.Load() || k.view.Node(belief.leader) == nil
	if lost && k.target.anyReplica && !k.hedged {
		k.hedged = true
		k.tryOthers(belief.leader, 1, now)
	}
	// A call that goes well stays off the channels that the shard's calls share.
	var turn, news chan struct{}
	wakeAt := k.deadline
	switch {
	case !now.Before(k.lastSend):
	case lost || !now.Before(k.slowAt):
		turn, news = k.route.turn, belief.over
	case k.slowAt.Before(wakeAt):
		wakeAt = k.slowAt
	}
	if k.tryAt(belief.leader) < 0 && now.Before(k.lastSend) {
		wakeAt = slices.MinFunc([]time.Time{wakeAt, k.restUntil, k.lastSend}, time.Time.Compare)
	}
	k.timer.Reset(wakeAt.Sub(now))
	select {
	case e := <-k.events:
		return e, e.link != nil
	case <-turn:
		k.tryOthers(belief.leader, maxTries, time.Now())
		if lost {
			k.route.passTurn(backoff(0))
		} else {
			k.route.passTurn(slowAfter)
		}
	case <-news:
		k.restUntil = time.Time{}
	case <-k.timer.C:
	case <-ctx.Done():
	}
	return event{}, false
}
