package dispatch

import (
	"cmp"
	"sync/atomic"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/framed"
)

// Each of a node's lanes reads its own connections. Any connection serves any shard, but a request that comes to
// another lane than its shard's must cross between cores twice. So besides its main link to a node, a dispatcher
// opens a side link to each other lane that it uses much. A quiet client, or one among hundreds of nodes, has none.
//
// A side link is only a shortcut. No call waits for one to open, and one that fails or falls silent is passed over.
// The main link alone judges whether the node is alive.
//
// Each of these links has few calls, so one slow write leaves it silent. If that brought a ping, a node that fell behind
// would get thousands of them just then. So a link is borne for longer while the node speaks on another.

const (
	// linksPerNode bounds a node's links. A request's id, modulo this, is the side of the link that carries it.
	linksPerNode = 64
	// A side link is opened for a lane that gets so many calls in a second, if the node is near.
	busyCalls = 16
	// A link that alone is silent is pinged after so many times Config.Silence.
	loneSilences = 4
)

// lanes is a link's part in that.
type lanes struct {
	// sides holds a main link's side links. That of lane n has side n+1.
	sides [linksPerNode]atomic.Pointer[link]
	// wanted counts the calls that a side link could not take. It is under that link's lock.
	wanted framed.Demand
}

// nodeSpokeAt returns the place of the time at which the node last spoke on any link.
func (l *link) nodeSpokeAt() *atomic.Int64 { return &cmp.Or(l.main, l).spokeAt }

// toward returns the link by which a request for a shard should go.
func (l *link) toward(shard api.ShardID) *link {
	open := l.open.Load()
	if open == nil || l.suspect.Load() {
		return l
	}
	lane := api.LaneOf(shard, open.lanes)
	if lane == open.lane || lane+1 >= linksPerNode {
		return l
	}
	slot := &l.sides[lane+1]
	if slot.Load() == nil {
		side := l.owner.newLink(l.node)
		side.main, side.side = l, uint64(lane+1)
		slot.CompareAndSwap(nil, side)
	}
	side := slot.Load()
	if side.open.Load() != nil && !side.suspect.Load() {
		return side
	}
	side.want(shard, open)
	return l
}

// want counts a call that a side link could not take, and dials at most once in a window.
func (l *link) want(shard api.ShardID, main *connection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wanted.Count(l.owner.timer.now(), busyCalls, main.conn.Socket().Distant) && l.hangUp == nil && l.dial(shard) {
		l.expect() // The ping that follows bounds the handshake, and its answer clears an earlier suspicion.
	}
}

// carrierOf returns the link that took a try.
func (l *link) carrierOf(id uint64) *link {
	if side := l.sides[id%linksPerNode].Load(); side != nil {
		return side
	}
	return l
}

// askAfterNode has the main link find out whether the node is alive, since a side link has grown quiet.
// It is called under the side link's lock.
func (l *link) askAfterNode() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hangUp != nil {
		l.expect()
	}
}
