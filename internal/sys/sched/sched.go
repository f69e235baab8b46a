// Package sched is the event loop that a node's replicas run on.
//
// Each of a node's replicas belongs to one of its lanes. A
// lane works in turns: it runs everything that was posted, then the timers that
// are due, then its owner's flush, which sends and stores what the turn produced.
// So the busier a lane is, the larger its batches grow, with no delay added to
// an idle one. Lookups do not wait for a long turn: they are urgent, and the lane
// yields to them between its other events. Work that can wait gets a share of the
// time, by its class (classes.go).
//
// Code on a lane needs no locks, and is deterministic given the order of posts
// and the clock. A Loop gives it its turns (loop.go).
package sched

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// Clock tells the time.
type Clock interface {
	// Now is the time since the node started. It never jumps.
	Now() time.Duration
	// Wall is the time of day, with no monotonic reading.
	Wall() time.Time
}

// Lane is one event loop. Only Post, PostUrgent, Backlog, Delay and Causes may be called from outside it.
type Lane struct {
	Clock
	// Vital lets this lane take its turns in the middle of the long turns of others on its loop.
	Vital bool
	// Overdue, unless nil, is called now and then in a turn that goes on for long, and so keeps the timers waiting.
	// It may do no more than an urgent event.
	Overdue func()
	// OffloadRead runs the reads that requests wait for. It is the lane's ordinary offload, unless it is set before the first turn.
	OffloadRead func(work func())

	rand    *rand.Rand
	offload func(work func())
	owner   Owner

	// Reads and Writes share its time among those who ask for them.
	Reads, Writes Share
	// Gates admit the lookups that read much at other shards.
	Gates Gates

	posted, urgent queue
	loop           *Loop
	// inTurn is set while some goroutine has the lane. Others then leave it alone.
	inTurn atomic.Bool
	// The present turn has run plain events since turnAt. It yields at yieldAt, and is next overdue at overdueAt.
	turnAt, yieldAt, overdueAt time.Duration
	nextTimer                  atomic.Int64
	// wakeAt is later than nextTimer by the slack at most.
	wakeAt atomic.Int64
	slack  time.Duration

	plainAt    time.Duration
	needsFlush bool
	timers     timers
	timerN     uint64
	clients
	jobs      []*jobQueue
	allowance allowance
	diskReads [cause.Write + 1]readQueue
	delays
	causes cause.Counter
}

// Owner sends and stores what a lane's events have produced.
type Owner interface {
	// FlushUrgent follows urgent events, and Flush ends every turn.
	FlushUrgent()
	Flush()
}

// NewLane adds a lane. Offload must run work without holding up its caller's turn for long.
func (p *Loop) NewLane(seed uint64, offload func(work func()), owner Owner) *Lane {
	l := &Lane{Clock: p.clock, loop: p, rand: rand.New(rand.NewPCG(seed, 0)), offload: offload, OffloadRead: offload, owner: owner}
	l.Reads = Share{lane: l, post: l.PostUrgent, limit: classes[cause.Lookup].turnTime, class: cause.Lookup}
	l.Writes = Share{lane: l, post: l.Post, limit: classes[cause.Write].turnTime, class: cause.Write}
	l.Gates = Gates{lane: l, limit: gateRows}
	l.publishTimers()
	p.lanes = append(p.lanes, l)
	return l
}

// Rand returns the lane's seeded randomness.
func (l *Lane) Rand() *rand.Rand { return l.rand }

// Causes counts the refusals, waits and changes of leader on the lane.
func (l *Lane) Causes() *cause.Counter { return &l.causes }

// Jitter returns a duration in [d, 2d).
func (l *Lane) Jitter(d time.Duration) time.Duration {
	return d + time.Duration(l.rand.Int64N(int64(d)))
}

// Post runs f on the lane. It never blocks or refuses: those who post for
// others bound the queue by looking at Backlog first.
func (l *Lane) Post(f func()) {
	if l.posted.add(f, l.Clock) {
		l.loop.rouse()
	}
}

// PostUrgent is Post for what may overtake other events, and run in the middle of a turn.
func (l *Lane) PostUrgent(f func()) {
	if l.urgent.add(f, l.Clock) {
		l.loop.rouse()
	}
}

// Backlog returns how many posts have yet to run.
func (l *Lane) Backlog() int { return int(l.posted.length.Load() + l.urgent.length.Load()) }

// Load returns the share of its time that the lane's loop has lately worked for.
func (l *Lane) Load() float64 { return l.loop.Load() }

// Offload runs work that may block off the lane, and then done on it.
func (l *Lane) Offload(work, done func()) {
	l.offload(func() {
		work()
		l.Post(done)
	})
}

// A turn whose events have taken longer than this reads the sockets once more. What has come meanwhile then shares the
// turn's packets and its sync, and does not wait for a nap and another turn. journal/speed/what-holds.md has the measurements.
const lookAgainAfter = 80 * time.Microsecond

// overdueEvery is the pace of the owner's ticks.
const overdueEvery = 50 * time.Millisecond

// Turn takes one turn, and reports whether there was anything to do.
func (l *Lane) Turn() bool {
	l.Writes.spent = 0
	worked := l.runUrgent()
	if worked && l.loop.Sockets != nil {
		l.loop.Sockets.Flush() // The answers to lookups need not wait for the rest of the turn.
	}
	began := l.Now()
	if l.loop.Sockets != nil && !l.Vital && began < l.plainAt {
		if worked {
			l.needsFlush = true
		}
		l.publishTimers()
		return worked
	}
	l.plainAt = began + kPlain.Micros()
	worked, l.needsFlush = worked || l.needsFlush, false
	l.turnAt, l.overdueAt = began, began+overdueEvery
	l.yieldAt = began + time.Duration(l.loop.slice.Load())
	worked = l.runPosted(began) || worked
	now := began
	if l.loop.Sockets != nil && !l.Vital && kAgain.On() && l.Now()-began > lookAgainAfter {
		l.loop.poll()
		worked = l.runUrgent() || worked
		now = l.Now()
		worked = l.runPosted(now) || worked
	}
	for last := l.timerN; len(l.timers) > 0 && l.timers[0].at <= now && l.timers[0].order <= last; worked = true {
		l.timers.pop()()
		l.Yield()
	}
	l.publishTimers()
	if worked {
		l.owner.Flush()
	}
	l.fitWriteTime(began)
	return worked
}

func (l *Lane) runPosted(now time.Duration) bool {
	events, since := l.posted.take()
	waited := max(now-since, 0) / 2
	l.posts.add(waited, len(events))
	l.causes.Waits(cause.Unknown, cause.LaneQueue, len(events), waited)
	for _, f := range events {
		f()
		l.Yield()
	}
	l.posted.done(events)
	return len(events) > 0
}

// Yield runs the urgent events, if they have had to wait for a slice. It may be
// called wherever any event could begin, but not from an urgent one.
func (l *Lane) Yield() {
	start := l.Now()
	if start < l.yieldAt && l.loop.Postpone == nil {
		return
	}
	if start >= l.overdueAt && l.Overdue != nil {
		l.overdueAt = start + overdueEvery
		l.Overdue()
	}
	urgentTime := l.urgentTime
	l.loop.interrupt(l, start)
	// The rest gets at least half of the time, or a flood of lookups would stop Raft.
	now := l.Now()
	if l.urgentTime > urgentTime {
		l.urgentTime = urgentTime + now - start // To read and to answer lookups takes about as long as to serve them.
	}
	l.yieldAt = now + max(time.Duration(l.loop.slice.Load()), now-start)
}

func (l *Lane) runUrgent() bool {
	l.Reads.spent = 0
	l.hurryLookups()
	if l.urgent.length.Load() == 0 || l.loop.Postpone != nil && l.loop.Postpone() {
		return false
	}
	events, since := l.urgent.take()
	began := l.Now()
	l.causes.Waits(cause.Lookup, cause.LaneQueue, len(events), (began-since)/2)
	for _, f := range events {
		f()
	}
	l.urgent.done(events)
	l.owner.FlushUrgent()
	l.urgentTime += l.Now() - began
	return true
}
