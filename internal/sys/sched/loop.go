package sched

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The loop runs a node's lanes in real time. Its goal is few wake-ups: on a
// virtual machine, waking a thread costs more than a turn does. So it works in
// cycles. It reads all sockets, gives each lane that has work a turn, and writes
// once to each peer and client.
//
//   - A quiet node sleeps until something comes, and handles that at once (sleep.go).
//   - A busy node naps between cycles and is woken by nothing, so its cost in
//     wake-ups and frames stops growing with its load.
//   - Short turns are taken by the loop itself. A lane whose turns have grown
//     long gets them on its own goroutine, so that cores are used when needed.
//   - Work does not wait for a thread that has no CPU. The kernel often leaves one
//     queued for milliseconds, behind the collector or a compaction. So the loop
//     takes a turn that its lane has not begun, and lanes poll for a loop that is late.
//   - A turn that was expected to be short may block, say on a disk. Then a new
//     goroutine takes the loop over, so the other lanes and the sockets go on.
//
// Waking a goroutine for each frame was simpler: see journal/wake-ups.md and journal/garbage.md.

const (
	// A busy node starts a cycle at most this often. Twice as long saves about an
	// eighth of its CPU, and adds to every hop of a lookup.
	cycle = 100 * time.Microsecond
	// The loop takes turns itself for about this long in one cycle. Lookups interrupt them, so they do not wait for that.
	ownTurns = time.Millisecond
	// A turn goes on for this long before it yields to urgent events.
	slice = 150 * time.Microsecond
	// A thread that should be running is taken to have no CPU after this long.
	stallTimeout = 150 * time.Microsecond
	// A node is busy once so many cycles have come at over half of the full pace.
	burstCycles = 16
	// A busy node that finds nothing to do so many times in a row goes to sleep.
	emptyCycles = 3
	// The loop is taken over when one of its own turns has lasted between once and twice this.
	stuckAfter = 50 * time.Millisecond
)

// Sockets are a node's connections to its peers and its clients.
// Poll, Flush and Interrupt must be safe for concurrent use.
type Sockets interface {
	// Poll posts whatever has arrived, without waiting.
	Poll()
	// Flush sends what the lanes have queued and is due, without waiting. It returns how soon more will be due.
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

	clock Clock
	lanes []*Lane
	sleeper
	sockets Sockets // nil in a simulation
	// ownTurn is odd while the goroutine that drives the loop is in a turn. That
	// goroutine goes on driving only if it is the one to make it even again.
	ownTurn  atomic.Uint64
	polledAt atomic.Int64
}

// NewLoop makes a loop with no lanes.
func NewLoop(clock Clock) *Loop {
	return &Loop{clock: clock, sleeper: sleeper{wake: make(chan struct{}, 1)}}
}

// Step gives each lane one turn, for a simulation. It reports whether any had
// work, and when the next timer is due.
func (p *Loop) Step() (worked bool, next time.Duration) {
	for _, l := range p.lanes {
		worked = l.Turn() || worked
	}
	return worked, p.nextTimer()
}

func (p *Loop) nextTimer() time.Duration {
	next := p.clock.Now() + time.Hour
	for _, l := range p.lanes {
		if !l.away.Load() {
			next = min(next, time.Duration(l.nextTimer.Load()))
		}
	}
	return next
}

// Run returns once the context has ended, and no lane is in a turn.
func (p *Loop) Run(ctx context.Context, sockets Sockets) {
	p.sockets = sockets
	var helpers sync.WaitGroup
	var ended atomic.Bool
	defer helpers.Wait()
	for _, l := range p.lanes {
		defer l.handOff.Ring()
		helpers.Go(func() {
			for l.handOff.Wait(); !ended.Load(); l.handOff.Wait() {
				p.help(ctx, l)
			}
		})
	}
	defer ended.Store(true)
	var drivers sync.WaitGroup
	defer drivers.Wait()
	defer p.rouse()
	drivers.Go(func() { p.drive(ctx, sockets) })
	watch := time.NewTicker(stuckAfter)
	defer watch.Stop()
	for seen := uint64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-watch.C:
		}
		if seen%2 == 1 && p.ownTurn.CompareAndSwap(seen, seen+1) {
			drivers.Go(func() { p.drive(ctx, sockets) })
		}
		seen = p.ownTurn.Load()
	}
}

// help takes a lane's turns on its own goroutine, unless another has got there first.
func (p *Loop) help(ctx context.Context, l *Lane) {
	if l.away.Swap(true) {
		return
	}
	for l.due(l.Now()) && ctx.Err() == nil {
		l.timedTurn()
		p.sockets.Flush()
	}
	l.away.Store(false)
	p.rouse()
}

// drive runs cycles until the context ends, or another goroutine has taken over.
func (p *Loop) drive(ctx context.Context, sockets Sockets) {
	alarm := time.NewTimer(time.Hour)
	defer alarm.Stop()

	var pacedUntil time.Duration
	for empty := 0; ctx.Err() == nil; empty++ {
		start := p.clock.Now()
		p.poll(start)
		p.state.Store(awake) // This cycle sees to whatever has roused it.
		if busy, relieved := p.turnLanes(); relieved {
			return
		} else if busy {
			empty = 0
			pacedUntil = min(max(pacedUntil, start-burstCycles*2*cycle)+2*cycle, start+burstCycles*cycle)
		}
		held := sockets.Flush()

		if now := p.clock.Now(); now < pacedUntil && empty < emptyCycles {
			if left := start + cycle - now; left > 0 {
				nap(left)
			}
		} else if timeout := min(p.nextTimer()-now, held); timeout > 0 && !p.anyDue(now) && ctx.Err() == nil {
			p.sleep(timeout, alarm)
		}
	}
}

// anyDue reports whether a lane has work that nobody has begun.
func (p *Loop) anyDue(now time.Duration) bool {
	return slices.ContainsFunc(p.lanes, func(l *Lane) bool { return !l.away.Load() && l.due(now) })
}

// turnLanes reports whether any lane has work, and whether the loop has been taken over.
func (p *Loop) turnLanes() (busy, relieved bool) {
	var own [8]*Lane
	mine, left, now := own[:0], ownTurns, p.clock.Now()
	for _, l := range p.lanes {
		switch {
		case l.away.Load():
		case !l.due(now):
			continue
		case l.usualTurn() <= left:
			mine, left = append(mine, l), left-l.usualTurn()
		case l.offer(now) > stallTimeout:
			mine = append(mine, l)
		}
		busy = true
	}
	for _, l := range mine {
		if l.away.Swap(true) {
			continue
		}
		turn := p.ownTurn.Add(1)
		l.driven = true
		l.timedTurn()
		l.driven = false
		l.away.Store(false)
		if !p.ownTurn.CompareAndSwap(turn, turn+1) {
			p.rouse()
			return busy, true
		}
	}
	return busy, false
}

// interrupt runs urgent events in the middle of a lane's turn. If the loop is late, or
// is the one in that turn, it also reads the sockets and sees to the idle lanes.
func (p *Loop) interrupt(l *Lane, now time.Duration) {
	standIn := l.driven || p.sockets != nil && now-time.Duration(p.polledAt.Load()) > slice+stallTimeout
	if standIn {
		p.poll(now)
		for _, other := range p.lanes {
			if !l.Aloof && other.urgent.length.Load() > 0 && !other.away.Swap(true) {
				other.runUrgent()
				other.away.Store(false)
				other.Post(func() {}) // A turn must follow, to store what they have done.
			}
			if l.usualTurn() > ownTurns && !other.away.Load() && other.due(now) {
				other.offer(now)
			}
		}
	}
	if ran := l.runUrgent(); p.sockets != nil && (ran || standIn) {
		p.sockets.Flush()
	}
}

func (p *Loop) poll(now time.Duration) {
	p.polledAt.Store(int64(now))
	p.sockets.Poll()
}

func (l *Lane) due(now time.Duration) bool {
	return l.Backlog() > 0 || time.Duration(l.nextTimer.Load()) <= now
}

// offer asks the lane's own goroutine to take the next turn, and returns how long ago it first did.
func (l *Lane) offer(now time.Duration) time.Duration {
	first := cmp.Or(l.offeredAt.Load(), int64(now))
	l.offeredAt.Store(first)
	l.handOff.Ring()
	return now - time.Duration(first)
}

func (l *Lane) usualTurn() time.Duration { return time.Duration(l.cost.Load()) }

func (l *Lane) timedTurn() {
	start := l.Now()
	l.Turn()
	l.offeredAt.Store(0)
	l.cost.Add(int64(l.Now()-start-l.usualTurn()) / 16)
}
