package budget

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestTheCollectorsGoalFollowsTheLiveHeap(t *testing.T) {
	const headroom = 64 << 20
	pace(headroom)
	for _, size := range []uint64{8 << 20, 200 << 20, 16 << 20} {
		live := make([]byte, size)
		goal, want := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}, float64(size+size/2+headroom)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			runtime.GC()
			metrics.Read(goal)
			if ratio := float64(goal[0].Value.Uint64()) / want; ratio > 0.9 && ratio < 1.1 {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("with %d bytes live, the goal is %.2f times what it should be", size, ratio)
			}
		}
		runtime.KeepAlive(live)
	}
}
