package peerclock

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Readings come at random gaps and with random delays, and the clock is sometimes paused.
func TestAWatchSeesEveryPauseWithinALeaseAndInventsNone(t *testing.T) {
	type pause struct{ at, lost time.Duration }
	rng, seen := rand.New(rand.NewPCG(1, 2)), map[Verdict]int{}
	upTo := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }
	for range 300 {
		var w Watch
		var pauses []pause
		now, clock := upTo(time.Hour), upTo(time.Hour)
		pass := func(d time.Duration) { now, clock = now+d, clock+d }
		for range 100 {
			if pass(upTo(time.Duration(10+rng.IntN(2)*1500) * time.Millisecond)); rng.IntN(60) == 0 {
				pauses = append(pauses, pause{clock, upTo(3 * time.Second)})
				now += pauses[len(pauses)-1].lost
			}
			askedAt, couldTime, delay := now, w.CanTime(now), time.Duration(5+rng.IntN(10)/9*500)*time.Millisecond
			pass(upTo(delay))
			reading := Reading{Run: 1, Time: clock}
			took, lost := now-askedAt, time.Duration(0)
			pass(upTo(delay))
			for _, p := range pauses {
				if p.at > reading.Time-usedFor {
					lost += p.lost
				}
			}
			verdict := w.Hear(reading, askedAt, now)
			if seen[verdict]++; verdict == Ran && lost > MaxLoss+took {
				t.Fatalf("the clock is said to have run, and has lost %v within a lease", lost)
			}
			if len(pauses) == 0 && (verdict == Stopped || verdict == Untimed && couldTime) {
				t.Fatalf("a clock that has run gets verdict %d", verdict)
			}
		}
	}
	if min(seen[Ran], seen[Untimed], seen[Stopped]) < 100 {
		t.Errorf("the verdicts were %v", seen)
	}
}
