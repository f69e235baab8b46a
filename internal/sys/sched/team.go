package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A thread that is far from full spends most of its time on fixed costs. For each group commit it wakes about ten
// times and writes to each peer three times, however few writes the group has. So a lightly loaded node runs its loops
// on fewer threads. One loop is then the carrier of its next neighbours: its thread reads their sockets, gives their
// lanes turns, and sends their frames in its own packets. The threads of the others wait until the load rises.
//
// Lanes and sockets may be used by two threads in turn, as after a takeover. So a change of carriers needs no
// handshake, and a thread may finish its cycle under the old arrangement. journal/shared-threads.md has the figures.

const (
	// The threads are doubled once one of them works for more than spreadLoad of the time. They are halved once all
	// have stayed below gatherLoad for gatherAfter. Two loops on one thread take about 1.3 times what one did.
	gatherAfter            = 250 * time.Millisecond
	// Some loads do add up. So a halving that is undone within trialFor doubles the wait for the next, so many times.
	trialFor, maxFailures = time.Second, 4
	// The load is an average, which takes this long to show the effect of a change.
	settleFor = loadWindow / 2
	// They are also doubled if one has had no pause for this long, which may be only a stall of the machine. After twice
	// as long it has met a burst, and every loop gets its own thread.
	burstAfter = 10 * time.Millisecond
)

// Team runs a node's loops on as many threads as their load needs.
type Team struct {
	// Confine, unless nil, keeps the calling goroutine on one of so many parts of the CPUs until it calls release.
	// Left to itself, the kernel may queue two loops on one CPU for milliseconds while other CPUs are idle.
	Confine func(part, parts int) (release func())

	loops       []*Loop
	arrangement atomic.Pointer[arrangement]
	// neededAt is about when a thread last had too much work to carry more loops.
	neededAt atomic.Int64

	arranging sync.Mutex
	// separate is set for good once the sockets of two loops could not be joined.
	separate atomic.Bool
}

// arrangement says which thread runs each loop. It never changes.
type arrangement struct {
	threads int
	since   time.Duration
	duties  []duty // by loop
	// gathered says that the one before had more threads. So many halvings in a row have been undone at once.
	gathered bool
	failures int
}

// duty is the part of one loop in an arrangement.
type duty struct {
	carrier *Loop
	// thread counts the carriers from 0.
	thread int
	// lanes are those of all the loops that this one carries, itself included.
	lanes []*Lane
}

// NewTeam takes loops that have their lanes and sockets. Sockets.Join knows each by its place in the list.
func NewTeam(loops ...*Loop) *Team {
	t := &Team{loops: loops}
	for i, p := range loops {
		p.team, p.number = t, i
	}
	t.arrangement.Store(t.arrange(len(loops), 0))
	return t
}

// Threads returns how many threads are running the loops.
func (t *Team) Threads() int { return t.arrangement.Load().threads }

// Run returns once the context has ended, and no lane is in a turn.
func (t *Team) Run(ctx context.Context) {
	var running sync.WaitGroup
	for _, p := range t.loops {
		running.Go(func() { p.run(ctx) })
	}
	running.Wait()
}

// arrange gives each of so many threads a range of the loops.
func (t *Team) arrange(threads int, now time.Duration) *arrangement {
	a := &arrangement{threads: threads, since: now, duties: make([]duty, len(t.loops))}
	first := 0
	for i, p := range t.loops {
		thread := i * threads / len(t.loops)
		if thread > a.duties[first].thread {
			first = i
		}
		a.duties[i] = duty{carrier: t.loops[first], thread: thread}
		a.duties[first].lanes = append(a.duties[first].lanes, p.lanes...)
	}
	return a
}

// review takes the pace of one thread after each of its cycles, and changes the number of threads if that is due.
func (t *Team) review(a *arrangement, pace *pace, now time.Duration) {
	calm := now - max(time.Duration(t.neededAt.Load()), a.since)
	unpaused, age := now-pace.pausedAt, now-a.since
	switch all := len(t.loops); {
	case a.threads < all && unpaused > 2*burstAfter:
		t.change(a, all, now)
	case a.threads < all && (min(unpaused, age) > burstAfter || pace.load > spreadLoad && age > settleFor):
		t.change(a, min(2*a.threads, all), now)
	case pace.load > gatherLoad:
		if calm > gatherAfter/8 { // All threads read this in every cycle, so it is seldom written.
			t.neededAt.Store(int64(now))
		}
	case a.threads > 1 && calm > gatherAfter<<a.failures && !t.separate.Load():
		t.change(a, (a.threads+1)/2, now)
	}
}

// change replaces an arrangement, unless another thread has done so or is doing so.
func (t *Team) change(old *arrangement, threads int, now time.Duration) {
	if !t.arranging.TryLock() {
		return
	}
	defer t.arranging.Unlock()
	if t.arrangement.Load() != old {
		return
	}
	next := t.arrange(threads, now)
	if !t.joinSockets(next) {
		t.separate.Store(true)
		next = t.arrange(len(t.loops), now)
		t.joinSockets(next)
	}
	switch next.gathered = threads < old.threads; {
	case next.gathered && !old.gathered:
		next.failures = old.failures
	case !next.gathered && old.gathered && now-old.since < trialFor:
		next.failures = min(old.failures+1, maxFailures)
	}
	for i, p := range t.loops {
		p.carrier.Store(next.duties[i].carrier)
	}
	t.arrangement.Store(next)
	t.rouseAll()
}

func (t *Team) joinSockets(a *arrangement) bool {
	for i, p := range t.loops {
		if !p.Sockets.Join(a.duties[i].carrier.number) {
			return false
		}
	}
	return true
}

// rouseAll has every thread look at its lanes again, since a post or a timer may have been announced to the wrong one.
func (t *Team) rouseAll() {
	for _, p := range t.loops {
		p.rouseThread()
	}
}
