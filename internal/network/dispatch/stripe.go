package dispatch

import (
	"github.com/ledgerline/ledgerline/internal/sys/ftrace"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/router"
)

// The shards are dealt out to so many routers, so that goroutines seldom wait for each other's lock.
const sharedStripes = 32

// stripe runs one router. Whoever has an event for it takes its lock: a call's own goroutine as a rule,
// and otherwise the timer or a link. A link's lock may be taken under a stripe's, and never the other way round.
type stripe struct {
	owner *Dispatcher

	mu     sync.Mutex
	router *router.Router
	closed bool
	// dueAt is when the router next needs a tick, or router.Never. The timer reads it without the lock.
	dueAt atomic.Int64
	// unflushed holds the links that have been given requests under the lock.
	unflushed []*link
	// active is the call whose own goroutine holds the lock, and so need not be woken.
	active *call
	// ticking says that it is the timer that holds the lock.
	ticking bool

	_ [64]byte // keeps neighbouring locks out of one cache line
}

func (s *stripe) init(d *Dispatcher) {
	s.owner = d
	s.dueAt.Store(int64(router.Never))
	policy := router.ClientPolicy
	policy.AnyNode = d.config.Local == nil
	s.router = router.New(policy, cluster{d}, rand.New(rand.NewPCG(rand.Uint64(), 0)))
}

// stripeOf deals the shards out as a node does to its lanes.
func (d *Dispatcher) stripeOf(shard api.ShardID) *stripe {
	return &d.stripes[api.LaneOf(shard, len(d.stripes))]
}

// lock begins an event, and returns its time. The time is read under the lock, so it never goes back.
func (s *stripe) lock(active *call) (now time.Duration) {
	s.mu.Lock()
	s.active = active
	return s.owner.timer.now()
}

// unlock ends an event. The sockets are written after the lock is released.
func (s *stripe) unlock() {
	next := s.router.Next()
	s.dueAt.Store(int64(next))
	links := append(make([]*link, 0, router.MaxTries), s.unflushed...)
	s.unflushed, s.active = s.unflushed[:0], nil
	s.mu.Unlock()
	s.owner.timer.fireBy(next)
	for _, l := range links {
		l.open.Load().flushSoon()
	}
}

func (s *stripe) flushLater(l *link) {
	if !slices.Contains(s.unflushed, l) {
		s.unflushed = append(s.unflushed, l)
	}
}

func (s *stripe) tick() {
	now := s.lock(nil)
	defer s.unlock()
	s.ticking = true
	s.router.Tick(now)
	s.ticking = false
}

func (s *stripe) close() {
	s.lock(nil)
	defer s.unlock()
	s.closed = true
	for _, c := range s.router.Calls() {
		s.router.Abort(c, Closed())
	}
}

// suspected tells every router that a node has fallen silent.
func (d *Dispatcher) suspected(node api.NodeID) {
	ftrace.P("suspect %d", node)
	for i := range d.stripes {
		s := &d.stripes[i]
		now := s.lock(nil)
		s.router.HealthChanged(node, now)
		s.unlock()
	}
}

// avoid tells every router that a node has given up leading.
func (d *Dispatcher) avoid(node api.NodeID) {
	for i := range d.stripes {
		s := &d.stripes[i]
		now := s.lock(nil)
		s.router.Avoid(node, func(shard api.ShardID) bool { return d.stripeOf(shard) == s }, now)
		s.unlock()
	}
}

// wakeAll has every open call look at the copy of the catalog again.
func (d *Dispatcher) wakeAll() {
	for i := range d.stripes {
		s := &d.stripes[i]
		now := s.lock(nil)
		s.router.Tick(now) // It forgets the shards that have gone.
		for _, c := range s.router.Calls() {
			c.Request.(*call).nudge()
		}
		s.unlock()
	}
}

// cluster is the router.Cluster of all stripes.
type cluster struct{ *Dispatcher }

func (c cluster) View() *topology.View { return c.catalog.view.Load() }

func (c cluster) Health(node api.NodeID) router.Health {
	switch {
	case c.isLocal(node):
		return router.Up
	case c.View().Node(node) == nil:
		return router.Down
	case c.link(node).suspect.Load():
		return router.Suspect
	}
	return router.Up
}

// Via lets a gateway use its own node's detours.
func (c cluster) Via(node api.NodeID) api.NodeID {
	if local := c.config.Local; local != nil && local.Detoured(node) && c.Health(node) == router.Suspect {
		return local.ID()
	}
	return 0
}

func (c cluster) RefreshView() { c.refreshSoon() }
