package sched

import (
	"os"
	"strings"
	"time"
)

var oldCycle = strings.Contains(os.Getenv("OLD"), "n")

// Each cycle has a fixed cost: a wake-up, a poll, and a packet for each peer that it has anything for. So a loop whose
// cycles come thick and fast naps between them. While it has time to spare the naps are short, since every lookup
// waits for one. As it fills up, requests wait for each other anyway, and it saves its time with longer cycles.
//
// Across a network a lookup waits for milliseconds in any case, and a wake-up or a packet costs several times as much.
// So the cycles there are longer from the start. journal/cluster/peak-on-a-billion.md has the measurements.

const (
	// A busy loop starts a cycle at most this often: by the first while it works for less than
	// lightLoad of the time, by the second at heavyLoad, and in proportion in between.
	shortCycle, longCycle = 100 * time.Microsecond, 500 * time.Microsecond
	lightLoad, heavyLoad  = 0.55, 0.85
	// A loop that is fuller still is about to fall behind, as it does during a collection or on a slow CPU. Its cycles
	// then grow further, since a millisecond more for its lookups is far less than a queue would cost them.
	longestCycle, fullLoad = 1500 * time.Microsecond, 0.95
	// A round trip of up to nearTrip may be the loops' own waits. A cycle takes at least half of the rest, up to distantCycle.
	nearTrip, distantCycle = time.Millisecond, time.Millisecond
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
	trip      time.Duration // between the cluster's nodes
	endedAt   time.Duration // the last cycle
	busyUntil time.Duration
	empty     int // cycles in a row
}

// cycle returns the least time from the start of one cycle to that of the next, while the loop is busy.
func (p *pace) cycle() time.Duration {
	share := func(from, to float64) float64 { return min(max((p.load-from)/(to-from), 0), 1) }
	byLoad := shortCycle + time.Duration(share(lightLoad, heavyLoad)*float64(longCycle-shortCycle)) +
		time.Duration(share(heavyLoad, fullLoad)*float64(longestCycle-longCycle))
	if oldCycle {
		return byLoad
	}
	return max(byLoad, min((p.trip-nearTrip)/2, distantCycle))
}

// count takes a cycle that has ended, and reports whether the loop is busy.
func (p *pace) count(start, end time.Duration, worked bool) (busy bool) {
	if elapsed := float64(end - p.endedAt); elapsed > 0 {
		p.load += (float64(end-start)/elapsed - p.load) * min(elapsed/float64(loadWindow), 1)
	}
	p.endedAt = end
	p.empty++
	if cycle := p.cycle(); worked {
		p.empty = 0
		p.busyUntil = min(max(p.busyUntil, start-burstCycles*2*cycle)+2*cycle, start+burstCycles*cycle)
	}
	return end < p.busyUntil && p.empty < emptyCycles
}
