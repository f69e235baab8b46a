// Package router gets a request from one shard to another shard's leader.
//
// It remembers who led each shard, follows hints, asks the other replicas when
// a leader is slow, and goes round a broken link, so its callers never deal with
// failovers. In return their requests must be safe to receive more than once.
package router

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// The other replicas are asked once a node of unknown health has been silent for this long.
	askOthersAfter = 100 * time.Millisecond
	// At each tick they are asked for so many shards at most, by one call each.
	// When a whole cluster is slow, asking more would only make it slower.
	maxDoubts = 16
	// The same node is asked again after this long, in case a message was lost.
	resendAfter = 700 * time.Millisecond
	// A leader whose leadership is not borne out in this time is asked to confirm itself.
	checkWithin = 25 * time.Millisecond
	// So many hints are followed at once. More mean that replicas point at each other.
	eagerHints = 3
)

// Node is what a Router needs of its node.
type Node interface {
	View() *topology.View
	Peer(node uint32) liveness.Peer
	Send(node uint32, e *wire.Envelope)
}

// Router holds one lane's open calls. Their callers bound how many there are.
type Router struct {
	lane    *sched.Lane
	node    Node
	leaders map[uint32]uint32
	open    map[uint64]*call
	order   []*call // open calls and some finished ones, oldest first
	lastID  uint64
	doubted []*call           // scratch
	detours map[uint32]detour // by the node that each leads to
	couriers
}

type call struct {
	envelope        *wire.Envelope
	began, deadline time.Duration
	done            func(*wire.Reply) // nil once finished

	target uint32 // the supposed leader, or 0 if it has refused
	sentAt time.Duration
	asked  uint32 // the node last sent to
	via    uint32 // the detour by which that also went, or 0
	hints  int
	// carried is set while the first try is on its way through a courier.
	carried bool

	check *check // nil unless this is the first try of a read
}

// New makes a router. It uses couriers in a cluster of over proxyAbove nodes.
func New(l *sched.Lane, node Node, proxyAbove int) *Router {
	// Ids start at random, so that no reply meant for an earlier run is taken.
	return &Router{
		lane: l, node: node, leaders: map[uint32]uint32{}, open: map[uint64]*call{}, lastID: l.Rand().Uint64() >> 8,
		detours: map[uint32]detour{}, couriers: couriers{above: proxyAbove, linkedUntil: map[uint32]time.Duration{}},
	}
}

// Call is shard.Env's Call, made for the shard `from`.
func (r *Router) Call(from, to uint32, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	req.TimeoutMs = uint32(max(timeout.Milliseconds(), 1))
	req.CatalogVersion = max(req.CatalogVersion, r.node.View().Version)
	r.lastID++
	c := &call{
		envelope: &wire.Envelope{ToShard: to, FromShard: from, Call: r.lastID, Body: &wire.Envelope_Request{Request: req}},
		began:    r.lane.Now(),
		deadline: r.lane.Now() + timeout,
		done:     done,
	}
	r.open[r.lastID] = c
	r.order = append(r.order, c)

	leader, known := r.leaders[to]
	if !known {
		leader = r.node.View().Shard(to).GetPreferredLeader()
	}
	if leader == 0 || r.unreachable(leader) {
		leader = r.nextMember(to, leader)
	}
	if req.OnlyReads() {
		r.askFollowers(c, leader)
	}
	c.target, c.sentAt = leader, r.lane.Now()
	if req.Priority() != wire.Routine || !r.carry(c) {
		r.send(c, leader)
	}
}

// Receive takes an envelope that answers a call.
func (r *Router) Receive(from uint32, e *wire.Envelope) {
	from = cmp.Or(e.Origin, from)
	r.noteWay(from, e)
	switch c := r.open[e.Call]; {
	case c == nil:
	case e.Leadership != nil:
		r.unconfirmed(c, from, e.Leadership, e.GetReply())
	case e.GetReply() != nil:
		r.replied(c, from, e.GetReply())
	default:
		r.followerAnswered(c, e.GetReadIndex())
	}
}

func (r *Router) replied(c *call, from uint32, reply *wire.Reply) {
	shard := c.envelope.ToShard
	code := reply.Error.GetCode()
	if code != api.Error_NOT_LEADER && code != api.Error_OUTCOME_UNKNOWN {
		if code == api.Error_SHARD_GONE {
			delete(r.leaders, shard)
		} else if !reply.Follower {
			c.target = from
			r.learn(shard, from)
		}
		r.finish(c, reply)
		return
	}
	if from == c.target {
		c.target = 0
	}
	hint := reply.Error.Leader
	if hint == 0 || !r.considerDetour(c, from, hint) && (hint == c.target || r.unreachable(hint)) {
		return // Tick tries again.
	}
	if c.hints++; c.hints <= eagerHints {
		r.aim(c, hint)
	}
	r.learn(shard, hint)
}

// learn notes a shard's leader, and brings it the calls that have waited long elsewhere.
func (r *Router) learn(shard, leader uint32) {
	if r.leaders[shard] == leader {
		return
	}
	r.leaders[shard] = leader
	for _, c := range r.order {
		if c.done != nil && c.envelope.ToShard == shard && c.target != leader && r.lane.Now()-c.sentAt >= askOthersAfter {
			r.aim(c, leader)
		}
	}
}

// Down moves the calls that wait for a node to other replicas. Those hold them
// until the election is over.
func (r *Router) Down(node uint32) {
	for _, c := range r.order {
		if c.done != nil && c.target == node {
			r.aim(c, r.nextMember(c.envelope.ToShard, node))
		}
	}
}

// Tick retries and expires calls.
func (r *Router) Tick() {
	now := r.lane.Now()
	for _, c := range r.order { // Calls that this loop opens are not part of it.
		if c.done != nil {
			r.chase(c, now)
		}
	}
	r.order = slices.DeleteFunc(r.order, func(c *call) bool { return c.done == nil })
	r.askOthers()
	maps.DeleteFunc(r.detours, func(_ uint32, d detour) bool { return now >= d.until })
}

// askOthers draws its calls at random, so that a shard that stays silent holds up no other.
func (r *Router) askOthers() {
	calls := r.doubted
	r.lane.Rand().Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
	asked := make([]uint32, 0, maxDoubts)
	for _, c := range calls {
		if shard := c.envelope.ToShard; len(asked) < maxDoubts && !slices.Contains(asked, shard) {
			asked = append(asked, shard)
			other := r.nextMember(shard, c.asked)
			if other == c.target {
				other = r.nextMember(shard, other)
			}
			c.stopChecking()
			r.send(c, other)
		}
	}
	clear(calls)
	r.doubted = calls[:0]
}

func (r *Router) chase(c *call, now time.Duration) {
	shard, peer, waited := c.envelope.ToShard, r.node.Peer(c.target), now-c.sentAt
	c.hints = 0
	switch {
	case now >= c.deadline:
		r.finish(c, &wire.Reply{Error: api.Errorf(api.Error_UNAVAILABLE, "shard %d did not answer in time; try again", shard)})
	case c.target == 0:
		r.aim(c, r.nextMember(shard, c.asked))
	case c.carried:
		if waited >= carriedWithin {
			r.aim(c, c.target)
		}
	case waited >= resendAfter, c.check != nil && c.check.leadership != nil && waited >= checkWithin:
		r.aim(c, c.target)
	case waited >= askOthersAfter && (!peer.Watched || peer.Down):
		r.doubted = append(r.doubted, c)
	}
}

func (r *Router) aim(c *call, node uint32) {
	c.stopChecking()
	c.target, c.sentAt = node, r.lane.Now()
	r.send(c, node)
}

func (r *Router) send(c *call, node uint32) {
	if node != 0 {
		c.asked, c.carried = node, false
		r.noteLink(node)
		r.node.Send(node, c.envelope)
		r.sendRound(c, node)
	}
}

func (r *Router) finish(c *call, reply *wire.Reply) {
	done := c.done
	delete(r.open, c.envelope.Call)
	c.done, c.envelope = nil, nil
	done(reply)
}

// nextMember returns the node of the replica after the given one, a live one if it can.
func (r *Router) nextMember(shard, after uint32) uint32 {
	members := r.node.View().Shard(shard).GetMembers()
	if len(members) == 0 {
		return 0
	}
	at := slices.IndexFunc(members, func(m *api.Member) bool { return m.Node == after })
	for i := range members {
		if node := members[(at+1+i)%len(members)].Node; !r.node.Peer(node).Down {
			return node
		}
	}
	return members[(at+1)%len(members)].Node
}
