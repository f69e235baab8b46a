package router

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// A network can fail between two nodes alone, and heals pair by pair. A leader
// that still reaches a follower goes on leading, though some caller cannot reach
// it. Moving it would only trade that caller for another. So the caller takes a
// detour: its calls go by way of the replica that named the leader, and their
// answers come back the same way.
//
// They also go directly, as before, and the first direct answer ends the detour.

const (
	// detourAfter outlasts the silence after which followers give up a leader that is really gone.
	detourAfter = 400 * time.Millisecond
	// A detour that has brought no answer for this long is forgotten.
	detourFor = 10 * time.Second
)

// detour is the other way to a node.
type detour struct {
	via   uint32
	until time.Duration
}

// considerDetour takes a replica's word that a node leads. It reports whether the call now takes a detour to it.
func (r *Router) considerDetour(c *call, replica, leader uint32) bool {
	now := r.lane.Now()
	if now-c.began < detourAfter || c.via == replica || !c.missed(leader, r.node) {
		return false
	}
	r.detours[leader] = detour{via: replica, until: now + detourFor}
	return true
}

// missed reports whether a node is not just news to the call, but out of its reach.
func (c *call) missed(leader uint32, node Node) bool {
	return c.target == leader || node.Peer(leader).Down
}

// via returns the node by which another is reached, or 0 if there is no detour.
func (r *Router) via(node uint32) uint32 {
	if d, ok := r.detours[node]; ok && r.lane.Now() < d.until && !r.node.Peer(d.via).Down {
		return d.via
	}
	return 0
}

// unreachable reports whether a node is down, with no way round.
func (r *Router) unreachable(node uint32) bool { return r.node.Peer(node).Down && r.via(node) == 0 }

func (r *Router) sendRound(c *call, node uint32) {
	if c.via = r.via(node); c.via != 0 {
		e := withNextHop(c.envelope, node)
		e.Forward = true
		r.node.Send(c.via, e)
	}
}

// noteWay takes the way by which a node's answer came.
func (r *Router) noteWay(node uint32, answer *wire.Envelope) {
	switch d, ok := r.detours[node]; {
	case !ok:
	case answer.Origin == 0:
		delete(r.detours, node)
	case answer.Forward:
		r.detours[node] = detour{via: d.via, until: r.lane.Now() + detourFor}
	}
}
