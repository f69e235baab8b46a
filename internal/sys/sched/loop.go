package sched

import (
	"context"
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
//   - Loops that have little to do share a thread (team.go).
//   - A long turn is interrupted to read the sockets, serve lookups and let the node's own lane run.
//   - A turn may block, say on a disk. Then a new goroutine takes the loop over, so that
//     the sockets and the other lane go on.
//
// journal/loops.md compares this with one loop for all lanes, and journal/wake-ups.md with a goroutine for each frame.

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
	// Join has the Sockets of the team's loop with some number do all of the above for these too. With their own
	// number they do it themselves again, which never fails. It is called by one goroutine at a time.
	Join(carrier int) (ok bool)
}

// Loop drives lanes. The zero Loop is not usable.
type Loop struct {
	// Postpone is for a simulation, in which a turn takes no time. It is asked
	// wherever urgent events could run, and may leave them for a later chance.
	Postpone func() bool
	// Sockets must be set before the loop joins a Team. A simulation has none.
	Sockets Sockets

	clock Clock
	lanes []*Lane
	// number is its place in its team.
	team   *Team
	number int
	// carrier is the loop whose thread runs this one, which may be itself.
	carrier atomic.Pointer[Loop]
	sleeper
	// turns is odd while the goroutine that drives the loop is in a turn. That
	// goroutine goes on driving only if it is the one to make it even again.
	turns atomic.Uint64
	// watch has Run look for a turn that is stuck. It rests while the loop is parked.
	watch *time.Timer
}

// NewLoop makes a loop with no lanes.
func NewLoop(clock Clock) *Loop {
	p := &Loop{clock: clock, sleeper: sleeper{wake: make(chan struct{}, 1)}}
	p.carrier.Store(p)
	return p
}

// Step gives each lane one turn, for a simulation. It reports whether any had
// work, and when the next timer is due.
func (p *Loop) Step() (worked bool, next time.Duration) {
	for _, l := range p.lanes {
		worked = l.Turn() || worked
	}
	return worked, nextTimer(p.lanes, p.clock.Now())
}

func nextTimer(lanes []*Lane, now time.Duration) time.Duration {
	next := now + time.Hour
	for _, l := range lanes {
		if !l.inTurn.Load() {
			next = min(next, time.Duration(l.wakeAt.Load()))
		}
	}
	return next
}

// run returns once the context has ended, and no lane is in a turn.
func (p *Loop) run(ctx context.Context) {
	p.Sockets.OnQueued(p.rouse)
	p.watch = time.NewTimer(stuckAfter)
	defer p.watch.Stop()
	var drivers sync.WaitGroup
	defer drivers.Wait()
	defer p.rouseThread()
	drivers.Go(func() { p.drive(ctx) })
	for seen := uint64(0); ; seen = p.turns.Load() {
		select {
		case <-ctx.Done():
			return
		case <-p.watch.C:
		}
		if seen%2 == 1 && p.turns.CompareAndSwap(seen, seen+1) {
			p.team.change(p.team.arrangement.Load(), len(p.team.loops), p.clock.Now()) // More lanes may get stuck.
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
	for ctx.Err() == nil {
		if a := p.team.arrangement.Load(); a != d.arrangement {
			d.roam()
			d.arrangement, d.duty = a, a.duties[p.number]
			p.team.rouseAll() // The last cycle may have given turns to lanes that another thread now carries.
		}
		if d.carrier != p {
			p.standBy(ctx, &d)
		} else if relieved := p.cycle(ctx, &d); relieved {
			p.team.rouseAll()
			return
		}
	}
}

// cycle does all that is due and then waits for more. It reports whether the loop has been taken over.
func (p *Loop) cycle(ctx context.Context, d *driver) (relieved bool) {
	start := p.clock.Now()
	p.Sockets.Poll()
	worked, relieved := p.turnLanes(d, start)
	if relieved {
		return true
	}
	p.state.Store(awake) // Whatever has roused the loop so far is seen by Flush or by mustGoOn.
	held := p.Sockets.Flush()

	now := p.clock.Now()
	busy, cycle := d.pace.count(start, now, worked), d.pace.cycle()
	if d.release == nil && p.team.Confine != nil && (d.sleepsAreShort() || d.pace.load > lightLoad) {
		d.release = p.team.Confine(d.thread, d.arrangement.threads)
	}
	p.team.review(d.arrangement, &d.pace, now)
	if busy {
		if left := start + cycle - now; left > 0 {
			Nap(left)
		}
	} else if timeout := min(nextTimer(d.lanes, now)-now, held); timeout > 0 && !p.mustGoOn(ctx, d, now) {
		p.sleep(d, now, timeout)
	}
	return false
}

// mustGoOn reports whether a thread may not sleep: it is to end, has a new duty, or has work that nobody has begun.
func (p *Loop) mustGoOn(ctx context.Context, d *driver, now time.Duration) bool {
	due := slices.ContainsFunc(d.lanes, func(l *Lane) bool { return !l.inTurn.Load() && l.due(now) })
	return due || p.team.arrangement.Load() != d.arrangement || ctx.Err() != nil
}

// turnLanes reports whether any lane had work, and whether the loop has been taken over.
func (p *Loop) turnLanes(d *driver, now time.Duration) (busy, relieved bool) {
	d.begun = false
	for _, l := range d.lanes {
		if !l.due(now) {
			continue
		}
		turn := p.turns.Add(1)
		busy = l.tryTurn(d) || busy
		if !p.turns.CompareAndSwap(turn, turn+1) {
			return busy, true
		}
	}
	return busy, false
}

// beginTurn runs the urgent events with which a turn begins, and reports whether its own lane had any. The turns of a
// cycle share one slice, so only the first of them looks at the other lanes and sends the answers at once.
func (d *driver) beginTurn(l *Lane) (worked bool) {
	worked = l.runUrgent()
	if !d.begun {
		if d.runUrgentBeside(l) || worked {
			d.carrier.Sockets.Flush()
		}
		d.begun, d.yieldAt = !l.Vital, l.Now()+d.slice()
	}
	return worked
}

// slice is how long turns go on before they yield to urgent events. Those wait as long for a nap.
func (d *driver) slice() time.Duration { return d.pace.cycle() + napSlack }

// yield runs urgent events in the middle of a lane's turn, if they have had to wait for a slice.
// It first reads the sockets, and gives a vital lane its turn.
func (d *driver) yield(l *Lane) {
	start := l.Now()
	if start < d.yieldAt {
		return
	}
	d.yieldAt = start + d.slice() // This is for the vital lane's turn.
	d.carrier.Sockets.Poll()
	for _, other := range d.lanes {
		if other.Vital && other.due(start) && other.tryTurn(d) {
			other.loop.rouse() // If the loop has been taken over, its new driver has yet to learn of that lane's timers.
		}
	}
	l.runUrgent()
	d.runUrgentBeside(l)
	d.carrier.Sockets.Flush()
	// The rest gets at least half of the time, or a flood of lookups would stop Raft.
	now := l.Now()
	d.yieldAt = now + max(d.slice(), now-start)
}

// runUrgentBeside runs the urgent events of the lanes that are not in a turn, and reports whether there were any.
func (d *driver) runUrgentBeside(l *Lane) (worked bool) {
	if l.Vital { // Those events may block, and nobody could take over a lane that is in the middle of its turn.
		return false
	}
	for _, other := range d.lanes {
		if other.urgent.length.Load() == 0 || other.inTurn.Swap(true) {
			continue
		}
		worked = other.runUrgent() || worked
		other.unflushed.Store(true)
		other.inTurn.Store(false)
		other.loop.rouse()
	}
	return worked
}

func (l *Lane) due(now time.Duration) bool {
	return l.Backlog() > 0 || time.Duration(l.nextTimer.Load()) <= now || l.unflushed.Load()
}

// tryTurn takes a turn, unless the lane is in one already.
func (l *Lane) tryTurn(d *driver) bool {
	if l.inTurn.Swap(true) {
		return false
	}
	l.driver = d
	l.Turn()
	l.inTurn.Store(false)
	return true
}
