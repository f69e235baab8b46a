package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/router"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The simulation's clients run the real client's router. Every try is recorded on its own, also one whose answer
// comes after its call has ended, so that a shard's wrong answer cannot hide behind a later right one.
// The router's own verdict is held to the same promises: see deny.

// margin is how much longer than the shard a client waits.
const margin = 100 * time.Millisecond

// A recorder adds one try to the history. The request is as that try had it.
type recorder func(call history.Call, req *wire.Request, reply *wire.Reply, err error) []*history.Op

// call is the router.Request of one call.
type call struct {
	router.Call
	client  *client
	request *wire.Request
	// homeKey is that of the part to whose shard a transaction goes, or nil.
	homeKey *api.GetRequest
	record  recorder // or nil
	done    func(history.Call, *wire.Reply, error)

	// view is the one by which the call last started. While it is relocating, its end is not the caller's concern.
	view       *topology.View
	deadline   time.Duration
	relocating bool

	began history.Call
	tries []*try // by their router.Try.ID
	reply *wire.Reply
	ops   []*history.Op
}

type try struct {
	router.Try
	request   *wire.Request
	call      history.Call
	withdrawn bool
	inquiry   *inquiry // or nil
}

// call takes a request to its shard's leader, and records nothing.
func (c *client) call(shard api.ShardID, req *wire.Request, done func(history.Call, *wire.Reply, error)) {
	c.recordedCall(shard, req, nil, done)
}

func (c *client) recordedCall(shard api.ShardID, req *wire.Request, record recorder, done func(history.Call, *wire.Reply, error)) {
	timeout := oneOf(c.schedule, 30*time.Millisecond, 300*time.Millisecond, time.Second, time.Second)
	if c.audit || req.GetCatalog() != nil {
		timeout = 2 * time.Second
	}
	if c.timeout > 0 {
		timeout = c.timeout
	}
	k := &call{client: c, request: req.CloneVT(), record: record, done: done, began: c.stamp(), view: c.view, deadline: c.now + timeout + margin}
	hedge := c.timeout == 0 && c.chance(30)
	k.homeKey, c.homeKey = c.homeKey, nil
	write := writeIn(req)
	k.Call = router.Call{
		Request: k, Shard: shard, Timeout: timeout + margin, Margin: margin, Hedge: hedge && write == nil,
		Write: write != nil, Retry: write.GetRetry(), First: c.first,
	}
	k.follow()
	shard = k.Shard
	// Starting at any replica is how a client finds leaders that are cut off.
	if members := c.view.Shard(shard).GetMembers(); k.First == 0 && len(members) > 0 && (!c.called[shard] || c.chance(10)) {
		k.First = oneOf(c.schedule, members...).Node
	}
	c.first, c.called[shard] = 0, true
	c.route(func(r *router.Router) { r.Start(&k.Call, c.now) })
}

// route gives the router an event, and sees to its next tick.
func (c *client) route(event func(*router.Router)) {
	if c.router == nil {
		policy := router.ClientPolicy
		if c.audit || c.timeout > 0 && !c.persistent {
			// These must be answered the first time, so no refusal may be retried for them.
			policy.Persistent, policy.ProbeLive = false, false
		}
		c.router, c.tickAt = router.New(policy, clientsCluster{c}, c.rand), router.Never
	}
	event(c.router)
	next := c.router.Next()
	if next >= c.tickAt {
		return
	}
	c.tickAt = next
	c.after(max(next-c.now, 0), func() {
		if c.tickAt == next {
			c.tickAt = router.Never
			c.route(func(r *router.Router) { r.Tick(c.now) })
		}
	})
}

func (c *client) stamp() history.Call {
	return history.Call{Client: c.name, Sent: c.now, Done: c.now, Audit: c.audit}
}

// Send makes one try, which may arrive after the call has ended.
func (k *call) Send(routed router.Try) (uint64, *api.Error) {
	c, shard := k.client, k.Shard
	t := &try{Try: routed, request: k.request.CloneVT(), call: c.stamp()}
	t.request.CatalogVersion, t.request.TimeoutMs = c.view.Version, uint32(max(t.Timeout.Milliseconds(), 1))
	if t.Via != 0 {
		t.request.NextHop = t.Node
		c.stats.Forwarded++
	}
	if transaction := t.request.GetTransact(); transaction != nil {
		transaction.Retry = t.Retry
	}
	if write := writeIn(t.request); write != nil {
		write.Retry = t.Retry
		c.noteSent(write)
	}
	c.work.tries++
	k.inquire(t)
	latency, hasty := c.latency, c.timeout == 0
	if hasty {
		latency = c.clientLatency
	}
	switch p := c.processOf(t.Hop()); {
	case p == nil, c.cutFrom(t.Hop()) && c.refused:
		c.after(c.latency(), func() { k.lose(t, false) })
	case c.cutFrom(t.Hop()):
	default:
		sent := k.perhapsInBulk(t.request)
		c.after(latency(), func() {
			p.do(func() {
				arrived := p.now
				p.host.Submit(shard, sent, nil, func(reply *wire.Reply) {
					reply = outOfBulk(reply.CloneVT())
					p.noteShown(shard, reply)
					if reply.GetQuery() != nil && t.Via == 0 {
						p.checkPage(shard, t.request.GetQuery(), arrived)
					}
					c.after(latency(), func() { k.receive(t, reply) })
				})
			})
		})
		if hasty && !c.audit && !c.healed && c.chance(2) {
			c.after(c.upTo(t.Timeout), func() { k.lose(t, true) })
		}
	}
	k.tries = append(k.tries, t)
	return uint64(len(k.tries) - 1), nil
}

// awaits reports whether the router still has a try.
func (k *call) awaits(t *try) bool {
	return slices.ContainsFunc(k.Tries(), func(out router.Try) bool { return k.tries[out.ID] == t })
}

// lose has a try's connection refused, or broken after the try was sent.
func (k *call) lose(t *try, received bool) {
	if !k.awaits(t) {
		return
	}
	if received {
		k.Withdraw(router.Try{ID: uint64(slices.Index(k.tries, t))})
	}
	cause := api.Errorf(api.Error_UNAVAILABLE, "the connection to node %d failed", t.Hop())
	k.client.route(func(r *router.Router) { r.Lost(&k.Call, t.Try, cause, received, k.client.now) })
}

func (k *call) answer(t *try, reply *wire.Reply) {
	code := reply.Error.GetCode()
	redirect := code == api.Error_NOT_LEADER || code == api.Error_SHARD_GONE
	switch {
	case redirect && k.Write && t.Via != 0:
		k.note(t, nil, errNoReply) // Another copy of it may have been taken.
	case redirect:
	case reply.Error != nil:
		if k.note(t, nil, reply.Error); k.client.onRefusal != nil && t.Via == 0 && k.awaits(t) {
			k.client.onRefusal(reply.Error)
		}
	default:
		k.note(t, reply, nil)
	}
	if k.awaits(t) {
		k.reply = reply
		answer := router.Answer{Node: t.Node, Via: t.Via, Err: reply.Error, Leader: reply.Leader, Follower: reply.Follower || t.request.GetQuery() != nil && k.Hedge}
		k.client.route(func(r *router.Router) { r.Answered(&k.Call, answer, k.client.now) })
	}
}

// Withdraw records a write that may take effect, in case its answer never comes.
func (k *call) Withdraw(routed router.Try) {
	t := k.tries[routed.ID]
	t.withdrawn = true
	if k.Write {
		k.note(t, nil, errNoReply)
	}
}

func (k *call) note(t *try, reply *wire.Reply, err error) {
	if k.record == nil {
		return
	}
	t.call.Done = k.client.now
	span := t.call
	if write := writeIn(t.request); write != nil && asRefusal(err).GetLogged() {
		span.Sent = k.client.loggedSince(write, span.Sent)
	}
	ops := k.record(span, t.request, reply, err)
	k.ops = append(k.ops, ops...)
	if !t.withdrawn {
		k.client.lastTry, k.client.lastShard = ops[0], k.Shard
	}
}

func (k *call) Done(err *api.Error) {
	if k.relocating {
		return
	}
	k.unfollow()
	k.began.Done = k.client.now
	if err == nil {
		k.done(k.began, k.reply, nil)
		return
	}
	if err.Code == api.Error_SHARD_GONE {
		err = api.Errorf(api.Error_UNAVAILABLE, "shard %d is gone", k.Shard)
	}
	if k.reply == nil || k.reply.Error != err {
		k.note(&try{request: k.request, call: k.began}, nil, err) // No try has said it.
	}
	if k.Write && !err.Logged && err.Code != api.Error_OUTCOME_UNKNOWN {
		k.deny()
	}
	k.done(k.began, nil, err)
}

// deny holds the router to its claim that nothing was written: no try of the call is left in the history as one that may take effect.
func (k *call) deny() {
	for _, op := range k.ops {
		if op.Failure == history.Unknown {
			op.Failure, op.Retry = history.Unavailable, false
		}
	}
	k.record = nil
}

// cutFromSome leaves the client about half of the nodes.
func (c *client) cutFromSome() {
	nodes := c.view.Nodes()
	for _, i := range c.rand.Perm(len(nodes))[:(len(nodes)+c.rand.IntN(2))/2] {
		c.unreachable = append(c.unreachable, nodes[i].Id)
	}
	c.refused = c.chance(60)
}

// cutFrom reports whether nothing gets through between the client and a node.
func (c *client) cutFrom(node api.NodeID) bool {
	return !c.healed && slices.Contains(c.unreachable, node)
}

// clientsCluster is the router.Cluster of a client. A frozen node passes for Up, so that calls find it slow.
type clientsCluster struct{ *client }

func (c clientsCluster) View() *topology.View    { return c.view }
func (clientsCluster) RefreshView()              {}
func (clientsCluster) Via(api.NodeID) api.NodeID { return 0 }

func (c clientsCluster) Health(node api.NodeID) router.Health {
	if c.processOf(node) == nil || c.cutFrom(node) {
		return router.Suspect
	}
	return router.Up
}
