// Package shardrpc carries calls between shards, in envelopes over the links between nodes.
//
// A Caller drives a router on one lane, so that a shard never deals with failovers. In return its requests
// must be safe to receive more than once. The package also has the side of a node that forwards for others.
package shardrpc

import (
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/network/router"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// The other replicas are asked once a node of unknown health has been silent for this long, and then at every tick.
	slowAfter, slowProbeInterval = 100 * time.Millisecond, 25 * time.Millisecond
	// After a power cut every index shard waits for every source, and every node for the catalog.
	outageProbeInterval = 400 * time.Millisecond
)

// Node is what a Caller needs of its node.
type Node interface {
	View() *topology.View
	Peer(node api.NodeID) liveness.Peer
	Send(node api.NodeID, e *wire.Envelope)
	// Missed says that a node which is not watched is slow to answer, and may be out of reach.
	Missed(node api.NodeID)
}

// Caller holds one lane's open calls. Those who make them bound how many there are.
type Caller struct {
	lane   *sched.Lane
	node   Node
	router *router.Router
	open   map[uint64]*call
	lastID uint64
	late   lateness
	// forClients holds the ids of the calls that are made for a client's request, and of some that have ended, oldest first.
	forClients []uint64
}

// call is the router.Request of one call.
type call struct {
	router.Call
	// dueAt is when the answer would come if that took no time.
	dueAt    time.Duration
	caller   *Caller
	envelope *wire.Envelope
	done     func(*wire.Reply)
	reply    *wire.Reply // the latest
	sent     bool
	check    *check // nil unless a read's first leader may leave the round to this caller
	// forwardedUntil is set if this is a client's try, which the router never sees.
	forwardedUntil time.Duration
	parent         Parent // nil unless it is in forClients
}

var idleCalls = sync.Pool{New: func() any { return &call{} }}

// New makes a caller.
func New(l *sched.Lane, node Node) *Caller {
	policy := router.Policy{
		Lossy: true, SlowAfter: slowAfter, SlowProbeInterval: slowProbeInterval, OutageProbeInterval: outageProbeInterval,
	}
	// Ids start at random, so that no reply meant for an earlier process is taken.
	return &Caller{lane: l, node: node, router: router.New(policy, cluster{node}, l.Rand()), open: map[uint64]*call{}, lastID: l.Rand().Uint64() >> 8}
}

// Call is shard.Env's Call, made for the shard `from`.
func (r *Caller) Call(from, to api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	r.CallFor(nil, from, to, req, timeout, done)
}

// CallFor is Call, but the call is cancelled once its parent, unless that is nil, has been abandoned.
func (r *Caller) CallFor(parent Parent, from, to api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	now := r.lane.Now()
	patience := r.late.patience(now)
	if parent == nil {
		timeout += patience // No client waits for it, and it would only be made again.
	}
	c := r.newCall(parent, from, to, req, timeout, done)
	// Every call is hedged, since a follower that cannot serve it holds it until the election is over.
	dwell := req.Dwell() + patience
	c.Call = router.Call{Request: c, Shard: to, Timeout: max(timeout, time.Millisecond), Dwell: dwell, Hedge: true}
	c.dueAt = now + req.Dwell()
	r.router.Start(&c.Call, now)
}

func (r *Caller) newCall(parent Parent, from, to api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) *call {
	req.TimeoutMs = uint32(max(timeout.Milliseconds(), 1))
	req.CatalogVersion = max(req.CatalogVersion, r.node.View().Version)
	r.lastID++
	c := idleCalls.Get().(*call)
	c.caller, c.done, c.parent = r, done, parent
	c.envelope = &wire.Envelope{ToShard: to, FromShard: from, Call: r.lastID, Body: &wire.Envelope_Request{Request: req}}
	r.open[r.lastID] = c
	if parent != nil {
		r.forClients = append(r.forClients, r.lastID)
	}
	return c
}

// Receive takes an envelope that answers a call.
func (r *Caller) Receive(from api.NodeID, e *wire.Envelope) {
	answer := router.Answer{Node: from}
	switch c := r.open[e.Call]; {
	case c == nil:
	case e.Leadership != nil:
		c.leaderAnswered(answer.Node, e.Leadership, e.GetReply())
	case e.GetReply() == nil:
		c.followerAnswered(e.GetReadIndex())
	case c.forwardedUntil != 0:
		c.finish(e.GetReply())
	default:
		c.answered(answer, e.GetReply())
	}
}

// Idle reports whether no call is open, so that Tick has nothing to do.
func (r *Caller) Idle() bool { return len(r.open) == 0 }

// IsOut reports whether a shard's calls are waiting for a leader to be found.
func (r *Caller) IsOut(shard api.ShardID) bool { return r.router.IsOut(shard) }

// HealthChanged says that a node has gone down, is suspected, or has come back.
func (r *Caller) HealthChanged(node api.NodeID) { r.router.HealthChanged(node, r.lane.Now()) }

// Tick retries and expires calls. The lane sets no timer for them, so that what they send shares the frames of its ticks.
func (r *Caller) Tick() {
	r.router.Tick(r.lane.Now())
	r.tickForClients()
}

func (c *call) answered(answer router.Answer, reply *wire.Reply) {
	c.reply = reply
	answer.Err, answer.Follower = reply.Error, reply.Follower
	r, now := c.caller, c.caller.lane.Now()
	if reply.Error == nil && !r.node.Peer(answer.Node).Watched && c.envelope.GetRequest().GetChunk() == nil {
		r.late.note(max(now-c.dueAt, 0), now)
	}
	r.router.Answered(&c.Call, answer, now)
}

func (c *call) Send(t router.Try) (uint64, *api.Error) {
	if !c.sent && c.envelope.GetRequest().OnlyReads() {
		c.askFollowers(t.Node)
	}
	c.sent = true
	for _, out := range c.Tries() {
		if node := c.caller.node; !node.Peer(out.Hop()).Watched {
			node.Missed(out.Hop())
		}
	}
	c.caller.node.Send(t.Node, c.envelopeFor(t))
	return 0, nil
}

// Withdraw does nothing, since the answer to any copy of the request will do.
func (*call) Withdraw(router.Try) {}

func (c *call) Done(err *api.Error) {
	if c.reply == nil || c.reply.Error != err {
		c.reply = &wire.Reply{Error: err}
	}
	c.finish(c.reply)
	*c = call{}
	idleCalls.Put(c)
}

func (c *call) finish(reply *wire.Reply) {
	delete(c.caller.open, c.envelope.Call)
	c.done(reply)
}

// cluster is the router.Cluster of a lane.
type cluster struct{ Node }

func (c cluster) Health(node api.NodeID) router.Health {
	switch peer := c.Peer(node); {
	case peer.Down:
		return router.Down
	case peer.Suspect, peer.Swamped:
		return router.Suspect
	case peer.Watched:
		return router.Up
	}
	return router.Unwatched
}

// Via returns 0, since the node's links take their detours by themselves.
func (cluster) Via(api.NodeID) api.NodeID { return 0 }

// RefreshView does nothing, since the node's agent keeps the view current.
func (cluster) RefreshView() {}
