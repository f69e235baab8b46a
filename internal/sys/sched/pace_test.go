package sched

import (
	"testing"
	"time"
)

func TestALoopNapsOnlyWhenBusyAndLongerWhenFull(t *testing.T) {
	const µs = time.Microsecond
	for name, c := range map[string]struct {
		every, work, cycle time.Duration
		busy               bool
	}{
		"a trickle":         {every: 1000 * µs, work: 30 * µs, cycle: shortCycle},
		"many short cycles": {every: 150 * µs, work: 30 * µs, cycle: shortCycle, busy: true},
		"full":              {every: 510 * µs, work: 500 * µs, cycle: longestCycle, busy: true},
	} {
		var p pace
		now, busy := time.Duration(0), false
		for ; now < time.Second; now += c.every {
			busy = p.count(now, now+c.work, true)
		}
		if busy != c.busy || p.cycle() != c.cycle {
			t.Errorf("%s: busy is %v, with a cycle of %v", name, busy, p.cycle())
		}
		for range emptyCycles {
			busy = p.count(now, now, false)
		}
		if busy {
			t.Errorf("%s: the loop goes on napping with nothing to do", name)
		}
	}
}

func TestCyclesGrowWithTheLoad(t *testing.T) {
	for load, want := range map[float64]time.Duration{lightLoad: shortCycle, heavyLoad: longCycle, 1: longestCycle} {
		if got := (&pace{load: load}).cycle(); got != want {
			t.Errorf("at a load of %v a cycle takes %v, want %v", load, got, want)
		}
	}
}

func TestCyclesGrowWithTheRoundTripButNotOnOneMachine(t *testing.T) {
	for trip, want := range map[time.Duration]time.Duration{
		0: shortCycle, nearTrip: shortCycle, 2 * time.Millisecond: 500 * time.Microsecond, time.Second: distantCycle,
	} {
		if got := (&pace{trip: trip}).cycle(); got != want {
			t.Errorf("with a trip of %v a cycle takes %v, want %v", trip, got, want)
		}
		if got := (&pace{trip: trip, load: 1}).cycle(); got != longestCycle {
			t.Errorf("with a trip of %v a full loop's cycle takes %v", trip, got)
		}
	}
}
