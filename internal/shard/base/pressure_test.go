package base

import (
	"testing"
	"time"
)

func TestOnlyABacklogThatLastsUsesUpTheGrace(t *testing.T) {
	const step, backlog = 100 * time.Millisecond, 2 * refuseAfter
	f, now := &feed{}, time.Hour
	hear := func(backlog, d time.Duration) {
		for end := now + d; now < end; now += step {
			f.noteBacklog(backlog, now)
		}
	}
	for range 60 { // As on a noisy host.
		hear(0, 6*step)
		if hear(backlog, 4*step); f.graceUsed >= graceTime {
			t.Fatal("short backlogs have used it up")
		}
	}
	if hear(backlog, time.Minute); f.graceUsed < graceTime {
		t.Error("it outlasts an overload")
	}
	if hear(0, mostGraceUsed+step); f.graceUsed > 0 {
		t.Error("it is not earned back")
	}
}
