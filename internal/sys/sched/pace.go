package sched

import "time"

// Each cycle has a fixed cost: a wake-up, a poll, and a packet for each peer that it has anything for. So a loop whose
// cycles come thick and fast naps between them. While it has time to spare the naps are short, since every lookup
// waits for one. As it fills up, requests wait for each other anyway, and it saves its time with longer cycles.

const (
	// A busy loop starts a cycle at most this often: by the first while it works for less than
	// lightLoad of the time, by the second beyond heavyLoad, and in proportion in between.
	
	// The load is averaged over about this long.
	loadWindow = 50 * time.Millisecond
	// The kernel makes a nap longer by about this much.
	napSlack = 50 * time.Microsecond
	// A loop is busy once so many cycles have come at over half of the full pace.
	burstCycles = 16
	// A busy loop that finds nothing to do so many times in a row goes to sleep.
	emptyCycles = 3
)

// pace decides when a loop naps. It belongs to the goroutine that drives the loop.
type pace struct {
	load      float64
	endedAt   time.Duration // the last cycle
	pausedAt  time.Duration // when the last nap or sleep ended
	busyUntil time.Duration
	empty     int // cycles in a row
}

// cycle returns the least time from the start of one cycle to that of the next, while the loop is busy.
func (p *pace) cycle() time.Duration {
	full := min(max((p.load-lightLoad)/(heavyLoad-lightLoad), 0), 1)
	return shortCycle + time.Duration(full*float64(longCycle-shortCycle))
}

// count takes a cycle that has ended, and reports whether the loop is busy.
func (p *pace) count(start, end time.Duration, worked bool) (busy bool) {
	if elapsed := float64(end - p.endedAt); elapsed > 0 {
		p.load += (float64(end-start)/elapsed - p.load) * min(elapsed/float64(loadWindow), 1)
	}
	if start-p.endedAt > napSlack/2 {
		p.pausedAt = start
	}
	p.endedAt = end
	p.empty++
	if cycle := p.cycle(); worked {
		p.empty = 0
		p.busyUntil = min(max(p.busyUntil, start-burstCycles*2*cycle)+2*cycle, start+burstCycles*cycle)
	}
	return end < p.busyUntil && p.empty < emptyCycles
}
