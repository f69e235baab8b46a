// Package lane is the event loop that a node's replicas run on.
//
// A node has about one lane for each core, and each replica belongs to one. A
// lane works in turns: it runs everything that was posted, then the timers that
// are due, then its owner's flush, which sends and stores what the turn produced.
// So the busier a lane is, the larger its batches grow, with no delay added to
// an idle one. Code on a lane needs no locks, and is deterministic given the
// order of posts and the clock.
package lane

import (
	"container/heap"
	"context"
	"math/rand/v2"
	"os"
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
	// turning is held by whichever goroutine takes a turn.
	turning sync.Mutex
	alarm   *time.Timer // nil unless Run is under way
	alarmAt time.Duration

	wake    chan struct{}
	backlog atomic.Int64
	delay   atomic.Int64

	waited time.Duration
	posts  int
	spare  []func()
	timers timers
	timerN uint64
	pacer
}

// New makes a lane. Offload must run work without holding up its caller's turn
// for long, and flush ends every turn.
func New(clock Clock, seed uint64, offload func(work func()), flush func()) *Lane {
	return &Lane{Clock: clock, rand: rand.New(rand.NewPCG(seed, 0)), offload: offload, flush: flush, wake: make(chan struct{}, 1)}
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
	if l.enqueue(f) {
		l.rouse()
	}
}

// Do is Post, but if the lane is idle the caller takes the turn itself. Waking
// another thread costs more than most turns do.
func (l *Lane) Do(f func()) {
	if !Inline {
		l.Post(f)
		return
	}
	if !l.enqueue(f) {
		return
	}
	if !l.turning.TryLock() {
		l.rouse()
		return
	}
	defer l.turning.Unlock()
	if l.alarm != nil {
		l.turnInRealTime()
	} else {
		l.rouse()
	}
}

var Inline = os.Getenv("X_INLINE") != ""

// enqueue reports whether f is first in the inbox. Whoever posts that sees to a turn.
func (l *Lane) enqueue(f func()) bool {
	l.backlog.Add(1)
	l.inbox.Lock()
	defer l.inbox.Unlock()
	if len(l.inbox.events) == 0 {
		l.inbox.since = l.Now()
	}
	l.inbox.events = append(l.inbox.events, f)
	return len(l.inbox.events) == 1
}

func (l *Lane) rouse() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Backlog returns how many posts have yet to run.
func (l *Lane) Backlog() int { return int(l.backlog.Load()) }

// Delay returns what MeasureDelay last did.
func (l *Lane) Delay() time.Duration { return time.Duration(l.delay.Load()) }

// MeasureDelay returns how long posts have waited for their turn, on average since it was last called.
func (l *Lane) MeasureDelay() time.Duration {
	delay := l.waited / time.Duration(max(l.posts, 1))
	l.waited, l.posts = 0, 0
	l.delay.Store(int64(delay))
	return delay
}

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
	l.waited, l.posts = l.waited+(now-since)*time.Duration(len(events))/2, l.posts+len(events)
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

// NextTimer returns when the lane next has something to do unasked.
func (l *Lane) NextTimer() time.Duration {
	if len(l.timers) == 0 {
		return l.Now() + time.Hour
	}
	return l.timers[0].at
}

// Run takes turns in real time until the context ends.
func (l *Lane) Run(ctx context.Context) {
	defer context.AfterFunc(ctx, l.rouse)()
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	l.turning.Lock()
	defer l.turning.Unlock()
	for l.alarm = alarm; ctx.Err() == nil; {
		l.turnInRealTime()
		l.turning.Unlock()
		rang := false
		select {
		case <-l.wake:
		case <-alarm.C:
			rang = true
		}
		l.turning.Lock()
		if rang {
			l.alarmAt = 0
		}
	}
	l.alarm = nil
}

func (l *Lane) turnInRealTime() {
	l.Turn()
	if next := l.NextTimer(); next != l.alarmAt {
		l.alarmAt = next
		l.alarm.Reset(next - l.Now())
	}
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
