package budget

import (
	"runtime"
	"testing"
	"time"
)

func TestTheCollectorsGoalFollowsTheLiveHeap(t *testing.T) {
	pace(512 << 20)
	// In MiB. The first two have room, the third is held to the memory, and the fourth cannot be.
	for _, c := range []struct{ live, goal int }{{8, 76}, {200, 364}, {350, 440}, {600, 680}, {16, 88}} {
		size, want := c.live<<20, float64(c.goal<<20)
		live := make([]byte, size)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			runtime.GC()
			if ratio := float64(metric("/gc/heap/goal:bytes")) / want; ratio > 0.9 && ratio < 1.1 {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("with %d bytes live, the goal is %.2f times what it should be", size, ratio)
			}
		}
		runtime.KeepAlive(live)
	}
}
