package sched

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A loop is one thread with its own sockets. It runs one lane of replicas, and the first loop also runs the node's
// own lane. So a request is read, served and answered on one core. A simulation puts all lanes on one loop instead.
//
// A loop aims at few wake-ups, since on a virtual machine waking a thread costs more than a turn does. So it works in
// cycles. It reads all its sockets, gives each lane that has work a turn, and writes once to each peer and client.
//
//   - A quiet loop sleeps until something comes, and handles that at once (sleep.go).
//   - A busy loop naps between cycles and is woken by nothing, so its cost in
//     wake-ups and frames stops growing with its load (pace.go).
//   - A long turn is interrupted to read the sockets, serve lookups and let the node's own lane run.
//   - A turn may block, say on a disk. Then a new goroutine takes the loop over, so that
//     the sockets and the other lane go on.
//
// journal/speed/loops.md compares this with one loop for all lanes, and journal/speed/wake-ups.md with a goroutine for each frame.

// A loop is taken over when one of its turns has lasted between once and twice stuckAfter.
const stuckAfter = 50 * time.Millisecond

// Sockets are one loop's connections to peers and clients.
// Poll, Flush and Interrupt must be safe for concurrent use.
type Sockets interface {
	// OnQueued has a function called whenever something has been queued for Flush. Any goroutine may queue.
	OnQueued(func())
	// Poll posts whatever has arrived, without waiting.
	Poll()
	// Flush sends what has been queued and is due, without waiting. It returns how soon more will be due.
	Flush() time.Duration
	// Readable returns a channel that is signalled once Poll has something to do.
	Readable() <-chan struct{}
	// Await waits for the same in the kernel, until Interrupt is called or for a short timeout at most.
	Await(timeout time.Duration)
	Interrupt()
}

// Loop drives lanes. The zero Loop is not usable.
type Loop struct {
	// Postpone is for a simulation, in which a turn takes no time. It is asked
	// wherever urgent events could run, and may leave them for a later chance.
	Postpone func() bool
	// Sockets must be set before Run. A simulation has none.
	Sockets Sockets
	// Confine, unless nil, keeps the calling goroutine off the CPUs of the node's other loops until it calls release.
	// Left to itself, the kernel may queue two loops on one CPU for milliseconds while other CPUs are idle.
	Confine func() (release func())
	// MustMove, unless nil, is told the loop's load now and then while it is confined. If it says so, the loop is
	// confined anew.
	MustMove func(load float64) bool

	clock Clock
	lanes []*Lane
	sleeper
	// slice is how long a turn goes on before it yields to urgent events. They wait as long for a nap.
	slice atomic.Int64
	// load holds the bits of a float64.
	load atomic.Uint64
	// turns is odd while the goroutine that drives the loop is in a turn. That
	// goroutine goes on driving only if it is the one to make it even again.
	turns atomic.Uint64
	// watch has Run look for a turn that is stuck. It rests while the loop is parked.
	watch *time.Timer
}

// NewLoop makes a loop with no lanes.
func NewLoop(clock Clock) *Loop {
	p := &Loop{clock: clock, sleeper: sleeper{wake: make(chan struct{}, 1)}}
	p.slice.Store(int64(shortCycle + napSlack))
	return p
}

// Load returns the share of its time that the loop has lately worked for. Any goroutine may ask.
func (p *Loop) Load() float64 { return math.Float64frombits(p.load.Load()) }

// Step gives each lane one turn, for a simulation. It reports whether any had
// work, and when the next timer is due.
func (p *Loop) Step() (worked bool, next time.Duration) {
	for _, l := range p.lanes {
		worked = l.Turn() || worked
	}
	return worked, p.nextTimer(p.clock.Now())
}

func (p *Loop) nextTimer(now time.Duration) time.Duration {
	next := now + time.Hour
	for _, l := range p.lanes {
		if !l.inTurn.Load() {
			next = min(next, time.Duration(l.wakeAt.Load()))
		}
	}
	return next
}

// Run returns once the context has ended, and no lane is in a turn.
func (p *Loop) Run(ctx context.Context) {
	p.Sockets.OnQueued(p.rouse)
	p.watch = time.NewTimer(stuckAfter)
	defer p.watch.Stop()
	var drivers sync.WaitGroup
	defer drivers.Wait()
	defer p.rouse()
	drivers.Go(func() { p.drive(ctx) })
	for seen := uint64(0); ; seen = p.turns.Load() {
		select {
		case <-ctx.Done():
			return
		case <-p.watch.C:
		}
		if seen%2 == 1 && p.turns.CompareAndSwap(seen, seen+1) {
			drivers.Go(func() { p.drive(ctx) })
		}
		if p.state.Load() != parked {
			p.watch.Reset(stuckAfter)
		}
	}
}

// drive runs cycles until the context ends, or another goroutine has taken over.
func (p *Loop) drive(ctx context.Context) {
	d := driver{alarm: time.NewTimer(time.Hour)}
	defer d.alarm.Stop()
	defer d.roam()
	var pace pace
	for ctx.Err() == nil {
		start := p.clock.Now()
		p.Sockets.Poll()
		worked, relieved := p.turnLanes(start)
		if relieved {
			return
		}
		p.state.Store(awake) // Whatever has roused the loop so far is seen by Flush or by anyDue.
		held := p.Sockets.Flush()

		now := p.clock.Now()
		busy, cycle := pace.count(start, now, worked), pace.cycle()
		p.slice.Store(int64(cycle + napSlack))
		p.load.Store(math.Float64bits(pace.load))
		p.takePlace(&d, pace.load, now)
		if busy {
			if left := start + cycle - now; left > 0 {
				Nap(left)
			}
		} else if timeout := min(p.nextTimer(now)-now, held); timeout > 0 && !p.anyDue(now) && ctx.Err() == nil {
			p.sleep(&d, now, timeout)
		}
	}
}

// takePlace confines a loop that has become busy, and moves one that must.
func (p *Loop) takePlace(d *driver, load float64, now time.Duration) {
	if d.release != nil && p.MustMove != nil && now-d.reportedAt >= loadWindow/5 {
		if d.reportedAt = now; p.MustMove(load) {
			d.roam()
		}
	}
	if d.release == nil && p.Confine != nil && (d.sleepsAreShort() || load > lightLoad) {
		d.release = p.Confine()
	}
}

// anyDue reports whether a lane has work that nobody has begun.
func (p *Loop) anyDue(now time.Duration) bool {
	return slices.ContainsFunc(p.lanes, func(l *Lane) bool { return !l.inTurn.Load() && l.due(now) })
}

// turnLanes reports whether any lane had work, and whether the loop has been taken over.
func (p *Loop) turnLanes(now time.Duration) (busy, relieved bool) {
	for _, l := range p.lanes {
		if !l.due(now) {
			continue
		}
		turn := p.turns.Add(1)
		busy = l.tryTurn() || busy
		if !p.turns.CompareAndSwap(turn, turn+1) {
			p.rouse()
			return busy, true
		}
	}
	return busy, false
}

// interrupt runs urgent events in the middle of a lane's turn.
// It first reads the sockets, and gives a vital lane its turn.
func (p *Loop) interrupt(l *Lane, now time.Duration) {
	if p.Sockets == nil {
		l.runUrgent()
		return
	}
	p.Sockets.Poll()
	for _, other := range p.lanes {
		if other.Vital && other.due(now) && other.tryTurn() {
			p.rouse() // If the loop has been taken over, its new driver has yet to learn of that lane's timers.
		}
	}
	l.runUrgent()
	p.Sockets.Flush()
}

func (l *Lane) due(now time.Duration) bool {
	return l.Backlog() > 0 || time.Duration(l.nextTimer.Load()) <= now
}

// tryTurn takes a turn, unless the lane is in one already.
func (l *Lane) tryTurn() bool {
	if l.inTurn.Swap(true) {
		return false
	}
	l.Turn()
	l.inTurn.Store(false)
	return true
}
