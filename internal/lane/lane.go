// Package lane is the event loop that a node's replicas run on.
//
// A node has about one lane for two cores, and each replica belongs to one. A
// lane works in turns: it runs everything that was posted, then the timers that
// are due, then its owner's flush, which sends and stores what the turn produced.
// So the busier a lane is, the larger its batches grow, with no delay added to
// an idle one. Code on a lane needs no locks, and is deterministic given the
// order of posts and the clock.
package lane

import (
	"container/heap"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// Clock tells the time.
type Clock interface {
	// Now is the time since the node started. It never jumps.
	Now() time.Duration
	// Wall is the time of day, with no monotonic reading.
	Wall() time.Time
}

// Lane is one event loop. Only Post, Backlog and Delay may be called from outside it.
type Lane struct {
	Clock
	rand    *rand.Rand
	offload func(work func())
	flush   func()

	inbox struct {
		sync.Mutex
		events []func()
		since  time.Duration // when the oldest was posted
	}
	loop *Loop
	// away is set while some goroutine has the lane. The loop then leaves it alone.
	away    atomic.Bool
	handOff chan struct{}
	cost    time.Duration // of a turn, lately

	backlog atomic.Int64

	spare  []func()
	timers timers
	timerN uint64
	pacer
	delays
}

// NewLane adds a lane. Offload must run work without holding up its caller's
// turn for long, and flush ends every turn.
func (p *Loop) NewLane(seed uint64, offload func(work func()), flush func()) *Lane {
	l := &Lane{Clock: p.clock, loop: p, rand: rand.New(rand.NewPCG(seed, 0)), offload: offload, flush: flush}
	p.lanes = append(p.lanes, l)
	return l
}

// Rand returns the lane's seeded randomness.
func (l *Lane) Rand() *rand.Rand { return l.rand }

// Jitter returns a duration in [d, 2d).
func (l *Lane) Jitter(d time.Duration) time.Duration {
	return d + time.Duration(l.rand.Int64N(int64(d)))
}

// Post runs f on the lane. It never blocks or refuses: those who post for
// others bound the queue by looking at Backlog first.
func (l *Lane) Post(f func()) {
	l.inbox.Lock()
	first := len(l.inbox.events) == 0
	if first {
		l.inbox.since = l.Now()
	}
	l.inbox.events = append(l.inbox.events, f)
	l.backlog.Add(1)
	l.inbox.Unlock()
	if first {
		l.loop.rouse()
	}
}

// Backlog returns how many posts have yet to run.
func (l *Lane) Backlog() int { return int(l.backlog.Load()) }

// After runs f on the lane once d has passed, and never in this turn's timers.
func (l *Lane) After(d time.Duration, f func()) {
	l.timerN++
	heap.Push(&l.timers, timer{at: l.Now() + d, order: l.timerN, f: f})
}

// Every runs f at each multiple of the interval. Lanes thus wake together,
// which lets their messages share frames.
func (l *Lane) Every(interval time.Duration, f func()) {
	l.After(interval-l.Now()%interval, func() {
		l.Every(interval, f)
		f()
	})
}

// Offload runs work that may block off the lane, and then done on it.
func (l *Lane) Offload(work, done func()) {
	l.offload(func() {
		work()
		l.Post(done)
	})
}

// Turn takes one turn, and reports whether there was anything to do.
func (l *Lane) Turn() bool {
	l.inbox.Lock()
	events, since := l.inbox.events, l.inbox.since
	l.inbox.events = l.spare
	l.inbox.Unlock()

	worked, now := len(events) > 0, l.Now()
	l.posts.add((now-since)/2, len(events))
	for _, f := range events {
		f()
	}
	l.backlog.Add(-int64(len(events)))
	clear(events)
	l.spare = events[:0]

	for last := l.timerN; len(l.timers) > 0 && l.timers[0].at <= now && l.timers[0].order <= last; worked = true {
		heap.Pop(&l.timers).(timer).f()
	}
	if worked {
		l.flush()
	}
	return worked
}

type timer struct {
	at    time.Duration
	order uint64
	f     func()
}

type timers []timer

func (t timers) Len() int      { return len(t) }
func (t timers) Swap(i, j int) { t[i], t[j] = t[j], t[i] }
func (t timers) Less(i, j int) bool {
	return t[i].at < t[j].at || t[i].at == t[j].at && t[i].order < t[j].order
}
func (t *timers) Push(x any) { *t = append(*t, x.(timer)) }
func (t *timers) Pop() any {
	old, n := *t, len(*t)-1
	last := old[n]
	old[n], *t = timer{}, old[:n]
	return last
}
