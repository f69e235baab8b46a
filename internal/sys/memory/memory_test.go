package memory

import (
	"runtime"
	"testing"
	"time"
)

func TestTheCollectorsGoalFollowsTheLiveHeap(t *testing.T) {
	pace(cycle{memory: 512 << 20})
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

func TestANodeThatStaysBusyCollectsLessOftenWithinAThirdOfItsMemory(t *testing.T) {
	const memory, live, usual = 9 << 30, 256 << 20, 640 << 20
	c := cycle{memory: memory}.next(time.Now(), 0, live)
	// In MiB.
	for _, load := range []struct{ perSecond, growth int64 }{{10, usual >> 20}, {64, 2560}, {1000, 3072}, {10, usual >> 20}} {
		for range 30 {
			last := c
			c = c.next(c.began.Add(time.Duration(c.growth)*time.Second/time.Duration(load.perSecond<<20)), c.allocated+c.growth, live)
			if c.growth > last.growth*2 {
				t.Fatalf("the growth leapt from %d to %d", last.growth, c.growth)
			}
		}
		if got := (c.growth + 1<<19) >> 20; got != load.growth {
			t.Errorf("at %d MiB a second the heap grows by %d MiB, want %d", load.perSecond, got, load.growth)
		}
	}
}

func TestTheHeapGrowsInSmallStepsWhereNewPagesAreDear(t *testing.T) {
	last := cycle{memory: 30 << 30, began: time.Now(), growth: 2 << 30, dearPages: true}
	if next := last.next(last.began.Add(time.Second), last.growth, 256<<20); next.growth != last.growth+maxDearStep {
		t.Errorf("it went from %d MiB to %d", last.growth>>20, next.growth>>20)
	}
}

func TestASmallNodeTakesMoreThanHalfOfItsMachineButLeavesSome(t *testing.T) {
	for total, want := range map[int64]int64{100: 64, 512: 256, 1024: 512, 1536: 1024, 4096: 3072, 10 << 10: 6 << 10, 64 << 10: 32 << 10} { // in MiB
		if got := ShareOf(total<<20) >> 20; got != want {
			t.Errorf("of %d MiB it takes %d, want %d", total, got, want)
		}
	}
}
