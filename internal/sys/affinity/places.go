package affinity

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A CPU can be much slower than its fellows for seconds at a time. On a virtual machine its core may be shared with
// another busy CPU, and anywhere it may have interrupts or another program to serve. A loop that stayed there would
// fall behind and refuse writes, while the node's other loops had a third of their time to spare. So the busiest loop
// moves to a vacant part of the CPUs when it is nearly full. If the cause was its own work, that has cost it one cold
// cache. journal/speed/slow-cpus.md has the measurements.

const (
	nearlyFull = 0.85
	// After a move, a loop's load takes about this long to show whether that has helped.
	moveInterval = 100 * time.Millisecond
	// There is a vacant part for every so many loops, if there are CPUs for that.
	loopsPerVacancy = 4
	// So many nice values give a thread three times the weight.
	priorityStep = 5
)

// Places gives each of a node's loops its own part of the CPUs. It is safe for concurrent use.
type Places struct {
	mu sync.Mutex
	// parts has that of each loop, and then the vacant ones, beginning with the one that has been vacant for longest.
	parts []int
	loads []float64
	// movedAt is when any loop last moved.
	movedAt time.Duration
}

// NewPlaces divides some CPUs among some loops. Hurry and KeepOffLoops go by the latest.
func NewPlaces(cpus, loops int) *Places {
	p := &Places{loads: make([]float64, loops)}
	for part := range loops + max(min(cpus-loops, (loops+loopsPerVacancy-1)/loopsPerVacancy), 0) {
		p.parts = append(p.parts, part)
	}
	inUse.Store(p)
	return p
}

// lead is how far the loops' priority is raised. A busy loop that shares its CPU evenly with one of the collector's workers falls
// behind by half of the time that those mark. But without a vacant part the loops could starve them, and the engine too.
// journal/speed/what-holds.md has the measurements.
func (p *Places) lead() int {
	if p == nil || len(p.parts) == len(p.loads) {
		return 0
	}
	return 2 * priorityStep
}

// Report takes the share of the time for which a loop has lately worked, and reports whether it must move.
func (p *Places) Report(loop int, load float64, now time.Duration) (moved bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.loads[loop] = load
	vacant := p.parts[len(p.loads):]
	if len(vacant) == 0 || load < max(nearlyFull, slices.Max(p.loads)) || now-p.movedAt < moveInterval {
		return false
	}
	left := p.parts[loop]
	p.parts[loop], p.movedAt = vacant[0], now
	vacant[copy(vacant, vacant[1:])] = left
	return true
}

func (p *Places) partAt(i int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.parts[i]
}

// inUse is the latest Places of this process.
var inUse atomic.Pointer[Places]

// Confine keeps the calling goroutine on a loop's present part, until it calls release.
func (p *Places) Confine(loop int) (release func()) {
	return confine(p.partAt(loop), len(p.parts), p.lead())
}

// KeepOffLoops keeps the calling goroutine on a vacant part, if there is one, until it calls release.
func KeepOffLoops() (release func()) {
	p := inUse.Load()
	if p == nil {
		return func() {}
	}
	return confine(p.partAt(len(p.parts)-1), len(p.parts), 0)
}
