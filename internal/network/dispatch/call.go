package dispatch

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/router"
	"github.com/ledgerline/ledgerline/internal/sys/deadline"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/task"
	"github.com/ledgerline/ledgerline/internal/sys/window"
)

const (
	// MaxRequestBytes keeps one request from breaking the connection that all share.
	MaxRequestBytes = 2 << 20
	// maxTransactBytes takes its place for a transaction. It is what DynamoDB allows.
	maxTransactBytes = 4 << 20
	// MaxDuration keeps every try of a write well within the ten minutes for
	// which a shard can always answer it. Safety does not rest on that.
	MaxDuration = 3 * time.Minute
	// maxMargin is how much sooner than the caller a shard gives up, so that its
	// reason arrives in time, also from a busy node. A short call spares a fifth.
	maxMargin = 500 * time.Millisecond
	// failoverTime is what a call keeps of its timeout to find another leader, however slow the link may be.
	failoverTime = 2 * time.Second
)

// A locator finds a request's shard by a copy of the catalog. A write, a get or a query needs none, and so allocates none: see findShard.
type locator func(*topology.View) (target, error)

type target struct {
	shard api.ShardID
	// anyReplica says that a follower may be able to answer.
	anyReplica bool
	// pick, unless 0, picks the replica that is asked first.
	pick uint16
	// attested says that its leader may answer under a proviso: see attest.go.
	attested bool
	// login says that the query is of a unique index.
	login bool
	// relays, unless 0, is the shard for which this one only relays: see relays.go.
	relays api.ShardID
}

// event tells a call of the end of one of its tries: a reply, or the loss of its connection.
// Every try has one, unless it is withdrawn. An event with no node only wakes the call.
type event struct {
	node  api.NodeID
	id    uint64
	reply *api.NativeReply
	lent  *loan // the reply's, if it has one
	lost  *api.Error
	// With lost: the node may have received the try.
	received bool
	// unproven stands in for a reply whose proviso was not borne out.
	unproven bool
}

// inbox is where a call hears of its tries. Nobody waits at one: it has room for the
// end of every try that is out, for as many that were withdrawn too late, and for two nudges.
type inbox chan event

// call is the router.Request of one request. Its caller's goroutine sleeps at the inbox, and takes
// what comes there to the router. It sets no timer: whatever else moves the call is the router's doing.
// An asynchronous call has no goroutine for as long as all goes well: see async.go.
type call struct {
	// events outlives the call, in the pool.
	events inbox

	owner *Dispatcher
	// These are for the caller's goroutine alone.
	locator            locator
	query              query
	given              *api.WriteRequest // as its caller has made it
	view               *topology.View
	target             target
	lastSend, deadline time.Time
	// turn is zero unless the call has waited for room on the link: see paced.go.
	turn window.Turn
	// stripe is nil until the call has first been given to a router.
	stripe *stripe

	// These are for an asynchronous call. Whoever clears unattended takes the caller's part.
	callback   callback
	began      time.Time
	unattended atomic.Bool
	caller     Caller

	// While a router has the call, these are under its stripe's lock.
	routed  router.Call
	request api.NativeRequest
	// write is the memory of request.Write, and id that of an id which the call drew. Every try is
	// serialized or copied as it is sent, so nothing points to either once the call has ended.
	write      api.WriteRequest
	id         schema.RequestID
	reply      *api.NativeReply
	lent       *loan
	err        *api.Error
	done       bool
	localTries uint64
	// inquiry is nil unless the first try has one. It never changes once that is sent.
	inquiry *inquiry
	sent    bool
	// abandoned says that a try was withdrawn. Its event may be on its way, so the call is not used again.
	abandoned bool
	// relayIsOut says that the router has given the call back, for the value's own shard to take.
	relayIsOut atomic.Bool
	// cancelled says that the caller has hung up.
	cancelled atomic.Bool
	// awaited holds the ids of the local tries that are neither answered nor withdrawn.
	awaited [router.MaxTries]atomic.Uint64
}

var idleCalls = sync.Pool{New: func() any { return &call{events: make(inbox, 2*router.MaxTries+2)} }}

// newCall returns a call whose request the caller fills in before it calls do.
func (d *Dispatcher) newCall() *call {
	k := idleCalls.Get().(*call)
	k.owner = d
	return k
}

// do returns the call's answer. The call must not be used again.
func (k *call) do(ctx context.Context, locate locator) (*api.NativeReply, error) {
	task.MayWait(ctx)
	now := time.Now()
	k.prepare(ctx, locate, now, k.owner.Deadline(ctx, now.Add(k.turn.Extra)))
	return k.result(ctx, k.run(ctx))
}

func (k *call) prepare(ctx context.Context, locate locator, now, deadline time.Time) {
	timeout := min(deadline.Sub(now), MaxDuration)
	k.request.Account = uint64(quota.FromContext(ctx))
	k.locator, k.deadline = locate, now.Add(timeout)
	k.turn.Crossing = min(k.turn.Crossing, max(timeout/2, timeout-failoverTime))
	k.lastSend = k.deadline.Add(-min(timeout/5, maxMargin))
}

// result releases a call that has ended.
func (k *call) result(ctx context.Context, err *api.Error) (*api.NativeReply, error) {
	defer k.release()
	if err != nil {
		failure := WithCause(ctx, err)
		k.owner.relays.learn(k.query.valueID, k.query.mayRelay, nil, failure)
		return nil, failure
	}
	k.owner.relays.learn(k.query.valueID, k.query.mayRelay, k.reply.GetQuery(), nil)
	return k.reply, nil
}

func (k *call) release() {
	if !k.abandoned && len(k.events) == 0 {
		k.inquiry.release()
		*k = call{events: k.events}
		idleCalls.Put(k)
	}
}

// locate finds the call's shard by the newest copy of the catalog. It reads the catalog before it refuses.
func (k *call) locate(ctx context.Context) (found target, _ *api.Error) {
	if k.stripe == nil && k.tooLarge() {
		return found, api.Errorf(api.Error_INVALID, "the request has %d bytes: it may have 2 MiB, and a record 400 KB at most", k.request.SizeVT())
	}
	refusal := k.owner.resolve(ctx, k.lastSend, func(view *topology.View) (err error) {
		found, err = k.locateBy(view)
		return err
	})
	return found, refusal
}

// tooLarge leaves a transaction to checkSize, which names the part.
func (k *call) tooLarge() bool {
	return k.request.Transact == nil && k.request.SizeVT() > MaxRequestBytes
}

func (k *call) locateBy(view *topology.View) (target, error) {
	k.view = view
	if refusal := k.permitted(view); refusal != nil {
		return target{}, refusal
	}
	found, err := k.findShard(view)
	if err == nil && view.Shard(found.shard) == nil {
		err = api.Errorf(api.Error_UNAVAILABLE, "shard %d has not been placed yet", found.shard)
	}
	return found, err
}

func (k *call) findShard(view *topology.View) (target, error) {
	switch {
	case k.locator != nil:
		return k.locator(view)
	case k.query.request != nil:
		return k.query.locate(view)
	case k.given != nil:
		return locateWrite(view, k.given)
	}
	return locateGet(view, k.request.Get)
}

// permitted reads all of the request during an upgrade. Once the call has begun, a probe may be changing that under the stripe's lock.
func (k *call) permitted(view *topology.View) *api.Error {
	if k.stripe != nil {
		k.stripe.mu.Lock()
		defer k.stripe.mu.Unlock()
	}
	return permit(view, &k.request)
}

// run sends the call, and returns once it has ended.
func (k *call) run(ctx context.Context) *api.Error {
	retry := k.request.IsRetry()
	found, err := k.locate(ctx)
	switch {
	case err == nil:
		return k.await(ctx, k.start(ctx, found, retry))
	case retry && err.Code != api.Error_INVALID:
		// No try was sent. But only a request that is bad in itself was just as bad in the caller's earlier tries.
		return err.InDoubt()
	}
	return err
}

// await returns once a call that has been started has ended. It is told whether that is so already.
func (k *call) await(ctx context.Context, done bool) *api.Error {
	for !done {
		if k.relayIsOut.CompareAndSwap(true, false) {
			done = k.passRelay(ctx)
			continue
		}
		if k.view != k.owner.View() {
			done = k.relocate(ctx)
			continue
		}
		wanted, _ := ctx.Value(wantedKey{}).(<-chan struct{})
		interrupted := deadline.Interrupted(ctx) // The router ends the call at its deadline.
		if interrupted == nil && wanted == nil {
			done = k.take(<-k.events)
			continue
		}
		select {
		case e := <-k.events:
			done = k.take(e)
		case <-interrupted:
			done = k.giveUp(ctx)
		case <-wanted:
			done = k.yield()
		}
	}
	return k.err
}

// start gives the call to its shard's router. Like the other steps, it reports whether the call has ended.
func (k *call) start(ctx context.Context, to target, retry bool) (done bool) {
	defer k.lockAndStart(ctx, to, retry).unlock()
	return k.done
}

// lockAndStart returns the call's stripe, still locked.
func (k *call) lockAndStart(ctx context.Context, to target, retry bool) *stripe {
	first := k.stripe == nil
	k.target, k.stripe, k.done = to, k.owner.stripeOf(to.shard), false
	k.request.Shard, k.request.CatalogVersion = to.shard, k.view.Version
	k.routed = router.Call{
		Request: k, Shard: to.shard, Margin: k.deadline.Sub(k.lastSend), Hedge: to.anyReplica, Optional: to.relays != 0,
		Write: k.request.Writes(), Retry: retry, Dwell: max(k.dwell(), k.turn.Crossing), Crossing: k.turn.Crossing,
	}
	if to.pick != 0 {
		if members := k.view.Shard(to.shard).Members; len(members) > 0 {
			k.routed.First = members[int(to.pick)%len(members)].Node
		}
	}
	expired := ctx.Err() != nil
	now := k.stripe.lock(k)
	if first && k.callback != nil {
		// A reply may come as soon as the first try is queued. Whoever takes the call over then needs this lock first.
		k.unattended.Store(true)
	}
	if !expired && !k.stripe.closed {
		k.routed.Timeout = k.deadline.Sub(k.owner.timer.epoch) - now
	}
	// Without any time, the router sends nothing, and words the error as a retry's must be.
	k.stripe.router.Start(&k.routed, now)
	if k.stripe.closed && !retry {
		k.err = Closed()
	}
	return k.stripe
}

// dwell returns how long the shard may hold the call without that being a sign of trouble.
func (k *call) dwell() time.Duration {
	const slowBytes = 16 << 10
	if k.request.Writes() && k.request.SizeVT() > slowBytes {
		return 2 * time.Second // It is slow when the links are full, and each probe would send all of it twice more.
	}
	if k.request.BulkWrite.SizeVT()+k.request.Load.SizeVT() > api.MaxBulkBytes/8 {
		return 3 * time.Second // A slow link holds these for some seconds, until their window has narrowed.
	}
	if k.request.BulkWrite != nil || k.request.Load != nil {
		return time.Second // These wait for the time that other clients leave over.
	}
	return time.Duration(k.request.Changes.GetWaitMs()) * time.Millisecond
}

// take gives the router the end of a try, unless that has been withdrawn.
func (k *call) take(e event) (done bool) {
	now := k.stripe.lock(k)
	defer k.stripe.unlock()
	tries := k.routed.Tries()
	at := slices.IndexFunc(tries, func(t router.Try) bool { return t.Hop() == e.node && t.ID == e.id })
	switch {
	case at < 0:
	case e.unproven:
		k.stripe.router.Repeat(&k.routed, tries[at], now)
	case e.lost != nil:
		k.stripe.router.Lost(&k.routed, tries[at], e.lost, e.received, now)
	default:
		k.reply, k.lent = e.reply, e.lent
		answer := router.Answer{Node: tries[at].Node, Via: tries[at].Via, Err: e.reply.Error, Follower: k.target.anyReplica, Leader: e.reply.Leader}
		k.stripe.router.Answered(&k.routed, answer, now)
	}
	return k.done
}

// giveUp ends the call when its context has. Tries that merely ran out of time end soon enough by themselves, and are not cancelled.
func (k *call) giveUp(ctx context.Context) (done bool) {
	cancelled := errors.Is(ctx.Err(), context.Canceled)
	k.stripe.lock(k)
	defer k.stripe.unlock()
	k.cancelled.Store(cancelled)
	k.stripe.router.Abort(&k.routed, k.routed.TimedOut())
	return true
}

// relocate follows a change in the copy of the catalog. A table or an index that was resharded, or made again, has other shards.
func (k *call) relocate(ctx context.Context) (done bool) {
	before := k.view
	found, refusal := k.locate(ctx)
	k.stripe.lock(k)
	k.request.CatalogVersion = k.view.Version
	var again, retry bool
	if refusal != nil {
		k.stripe.router.Abort(&k.routed, refusal)
	} else if found != k.target {
		again, retry = k.stripe.router.Relocate(&k.routed, before, k.view.Shard(found.shard))
	}
	done = k.done
	k.stripe.unlock()
	if again {
		return k.start(ctx, found, retry)
	}
	return done
}

// errBehind keeps a call waiting for the tries that it has.
var errBehind = &api.Error{Code: api.Error_UNAVAILABLE}

// behind reports whether the call's answer may have come, and this process has yet to get round to it.
// To probe for such calls triples the work of a client that is short of CPU, and it may never catch up.
func (k *call) behind() bool {
	return slices.ContainsFunc(k.routed.Tries(), func(t router.Try) bool {
		return len(k.events) > 0 || !k.owner.isLocal(t.Hop()) && k.owner.link(t.Hop()).carrierOf(t.ID).behind.Load()
	})
}

// queued reports whether the call is a write that full links hold up on its way to a live node. Copies would fill them further.
func (k *call) queued() bool {
	return k.routed.Write && k.owner.linksFull(k.owner.timer.now()) && slices.ContainsFunc(k.routed.Tries(), func(t router.Try) bool {
		return k.owner.isLocal(t.Hop()) || !k.owner.link(t.Hop()).suspect.Load()
	})
}

func (k *call) Send(t router.Try) (uint64, *api.Error) {
	if k.stripe.ticking && (k.behind() || k.queued()) {
		return 0, errBehind
	}
	k.request.TimeoutMs, k.request.NextHop = uint32(t.Timeout.Milliseconds())+1, 0
	if t.Via != 0 {
		k.request.NextHop = t.Node
	}
	k.request.SetRetry(t.Retry)
	first := !k.sent
	if k.sent, k.request.Attester = true, 0; k.owner.isLocal(t.Hop()) {
		return k.submit(t.Hop()), nil
	}
	link := k.owner.link(t.Hop())
	if local := k.owner.config.Local; local != nil && link.suspect.Load() {
		local.Missed(t.Hop())
	}
	if k.target.attested {
		k.distrustLeases(link)
	}
	link = link.toward(k.request.Shard)
	if first {
		if refusal := link.holdBack(k, t); refusal != nil {
			return 0, refusal
		}
	}
	k.stripe.flushLater(link)
	if first && k.target.attested {
		k.request.Attester = k.inquire(t)
	}
	return link.send(k)
}

func (k *call) Withdraw(t router.Try) {
	k.abandoned = true
	if k.owner.isLocal(t.Hop()) {
		k.withdrawLocal(t.ID)
		return
	}
	link := k.owner.link(t.Hop()).carrierOf(t.ID)
	k.stripe.flushLater(link)
	link.withdraw(t.ID, k.cancelled.Load())
}

func (k *call) Done(err *api.Error) {
	k.done, k.err = err != router.ErrShardOut, err
	if !k.done {
		k.relayIsOut.Store(true)
	}
	if k.stripe.active != k || !k.done {
		k.nudge()
	}
}

// nudge has the call look whether it has ended, or the copy of the catalog has changed.
func (k *call) nudge() {
	if len(k.events) == 0 {
		k.tell(event{})
	}
}
