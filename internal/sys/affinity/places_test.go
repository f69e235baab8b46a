package affinity

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyTheBusiestLoopMovesAndOnlyWhenNearlyFull(t *testing.T) {
	p := NewPlaces(8, 6)
	for _, step := range []struct {
		why   string
		loop  int
		load  float64
		at    time.Duration
		parts []int
	}{
		{"it has time to spare", 1, 0.7, time.Second, []int{0, 1, 2, 3, 4, 5, 6, 7}},
		{"it is nearly full", 1, 0.95, time.Second, []int{0, 6, 2, 3, 4, 5, 7, 1}},
		{"it has only just moved", 1, 0.95, time.Second + moveInterval/2, []int{0, 6, 2, 3, 4, 5, 7, 1}},
		{"another is fuller", 2, 0.9, 2 * time.Second, []int{0, 6, 2, 3, 4, 5, 7, 1}},
		{"the move has not helped", 1, 0.95, 2 * time.Second, []int{0, 7, 2, 3, 4, 5, 1, 6}},
	} {
		before := slices.Clone(p.parts)
		moved := p.Report(step.loop, step.load, step.at)
		if !slices.Equal(p.parts, step.parts) || moved == slices.Equal(before, step.parts) {
			t.Fatalf("%s: the parts are %v (moved: %v), want %v", step.why, p.parts, moved, step.parts)
		}
	}
	for cpus := range 3 {
		if NewPlaces(cpus, 2).Report(0, 1, time.Second) {
			t.Errorf("one of two loops moved on %d CPUs", cpus)
		}
	}
}
