package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// detourAfter is how long a leader must have been suspect, and still be named by
	// a follower. One that is really gone has been replaced by then.
	detourAfter = 400 * time.Millisecond
	detourFor   = time.Second
)

// route is what the calls to one shard know together about its leader.
//
// When the leader is in doubt, thousands of calls may be waiting. If each asked
// the other replicas for itself they would slow the very election that they wait
// for. So they take turns, and all of them wake when one has news.
type route struct {
	belief atomic.Pointer[belief]
	// turn holds the right to ask the other replicas, when it is to be had.
	turn chan struct{}
}

type belief struct {
	leader uint32
	// On a detour that node is only the way to the real leader, whose link is broken.
	broken      *link
	detourUntil time.Time
	// over is closed when another belief takes this one's place.
	over chan struct{}
}

func (b *belief) detours(now time.Time) bool {
	return b.broken != nil && b.broken.suspect.Load() && now.Before(b.detourUntil)
}

func (c *Client) route(shard *api.Shard) *route {
	return c.routes.get(shard.Id, func() *route {
		leader := shard.PreferredLeader
		if leader == 0 {
			leader = memberAfter(shard, 0)
		}
		r := &route{turn: make(chan struct{}, 1)}
		r.belief.Store(&belief{leader: leader, over: make(chan struct{})})
		r.turn <- struct{}{}
		return r
	})
}

// revise replaces a belief, unless another call has done so first.
func (r *route) revise(old *belief, leader uint32) {
	if old.leader != leader {
		r.replace(old, &belief{leader: leader})
	}
}

// detour sends the shard's calls by way of a replica for a while. After that
// the replica names the leader again, which may be within reach by then.
func (r *route) detour(old *belief, via uint32, broken *link, now time.Time) {
	r.replace(old, &belief{leader: via, broken: broken, detourUntil: now.Add(detourFor)})
}

func (r *route) replace(old, next *belief) {
	if next.over = make(chan struct{}); r.belief.CompareAndSwap(old, next) {
		close(old.over)
	}
}

// passTurn gives the turn back after a pause.
func (r *route) passTurn(pause time.Duration) {
	time.AfterFunc(pause, func() { r.turn <- struct{}{} })
}

// memberAfter returns the node of the member that follows a node's, in a circle.
func memberAfter(shard *api.Shard, node uint32) uint32 {
	if len(shard.Members) == 0 {
		return 0
	}
	next := 0
	for i, member := range shard.Members {
		if member.Node == node {
			next = (i + 1) % len(shard.Members)
		}
	}
	return shard.Members[next].Node
}

// backoff returns the pause after some failures in a row. It stays between 5 and
// 25 ms for as long as a failover takes, and then grows to at most 200 ms.
func backoff(failures int) time.Duration {
	const least, spread, steady = 5 * time.Millisecond, 20 * time.Millisecond, 16
	return (least + rand.N(spread)) << min(failures/steady, 3)
}
