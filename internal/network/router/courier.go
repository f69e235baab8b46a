package router

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Every index shard refreshes every source. In a large cluster each such pair is
// a pair of nodes, so no two fetches share a frame, and the frames cost more than
// the work. So a routine fetch goes by way of a courier, one for each squad of nodes,
// which passes on at its next tick all that it has for a node. An index leader
// then exchanges a frame with each courier instead of each source, and a source
// with one courier instead of each index shard.
//
// A courier is only a slow stretch of network. It decides nothing, and what it
// loses is sent again directly. journal/scale.md has the numbers.

const (
	// DefaultProxyAbove is the size up to which frames are shared well enough without couriers.
	DefaultProxyAbove = 64
	// A carried call waits for three ticks: the courier's twice, and the confirmation's.
	// After this long it is sent directly, well in time to renew a lease.
	carriedWithin = 400 * time.Millisecond
	// A node is called directly once in this long, or twice it. That keeps the
	// link open for marks and pushes, which should not wait for a new one.
	linkInterval = 10 * time.Second
	// A larger reply has changes in it, which should not wait.
	maxCarriedReplyBytes = 128
	maxHeld              = 1 << 14
)

// couriers is the caller's side.
type couriers struct {
	above       int
	view        *topology.View // that bySquad was chosen from
	bySquad     []uint32
	linkedUntil map[uint32]time.Duration
}

// carry sends a call's first try through a courier, and reports whether it did.
func (r *Router) carry(c *call) bool {
	if view := r.node.View(); view != r.view {
		r.view, r.bySquad = view, view.Proxies(r.above)
	}
	if r.bySquad == nil || r.lane.Now() >= r.linkedUntil[c.target] || r.via(c.target) != 0 {
		return false
	}
	courier := r.bySquad[topology.ProxyGroup(c.target)]
	if r.node.Peer(courier).Down {
		return false
	}
	c.asked, c.carried = c.target, true
	r.node.Send(courier, withNextHop(c.envelope, c.target))
	return true
}

// withNextHop returns a copy of an envelope that its receiver is to pass on.
func withNextHop(e *wire.Envelope, to uint32) *wire.Envelope {
	return &wire.Envelope{ToShard: e.ToShard, FromShard: e.FromShard, Call: e.Call, Body: e.Body, NextHop: to}
}

func (r *Router) noteLink(node uint32) {
	if r.bySquad != nil {
		r.linkedUntil[node] = r.lane.Now() + r.lane.Jitter(linkInterval)
	}
}

// WayBack addresses the answer to a request that came from a node, and returns where to send it.
func WayBack(from uint32, request, answer *wire.Envelope) uint32 {
	if request.Origin == 0 {
		return from
	}
	if reply := answer.GetReply(); !request.Forward && (reply.Error != nil || reply.SizeVT() > maxCarriedReplyBytes) {
		return request.Origin
	}
	answer.NextHop, answer.Forward = request.Origin, request.Forward
	return from
}

// Proxy is the side of the node in the middle. The zero Proxy is ready.
type Proxy struct{ held []*wire.Envelope }

// Take takes an envelope that is for another node. One on a detour goes on at once.
// Any other is held, unless too many are.
func (r *Proxy) Take(node Node, from uint32, e *wire.Envelope) {
	next := withNextHop(e, e.NextHop)
	next.Origin, next.Forward = from, e.Forward
	if e.Forward {
		next.NextHop = 0
		node.Send(e.NextHop, next)
	} else if len(r.held) < maxHeld {
		r.held = append(r.held, next)
	}
}

// PassOn sends all that is held.
func (r *Proxy) PassOn(node Node) {
	for _, e := range r.held {
		to := e.NextHop
		e.NextHop = 0
		node.Send(to, e)
	}
	clear(r.held)
	r.held = r.held[:0]
}
