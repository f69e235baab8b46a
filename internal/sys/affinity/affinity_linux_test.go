package affinity

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestEveryThreadIsKept(t *testing.T) {
	all := Usable()
	defer func() { _ = Keep(all) }()
	if err := Keep(all[:1]); err != nil {
		t.Fatal(err)
	}
	var threads sync.WaitGroup
	for range 20 {
		threads.Go(func() {
			runtime.LockOSThread() // The thread ends with us, so old and new ones are tried.
			if got := Usable(); !slices.Equal(got, all[:1]) {
				t.Errorf("a thread may run on %v, want %v", got, all[:1])
			}
		})
	}
	threads.Wait()
	if Keep([]int{-1, 1 << 20}) == nil {
		t.Error("CPUs that do not exist were accepted")
	}
}

func TestConfinedGoroutinesDivideAllCPUs(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	all := Usable()
	for parts := 1; parts <= len(all); parts++ {
		var together []int
		for part := range parts {
			crowdedParts.Clear()
			release := confine(part, parts, 0)
			together = append(together, Usable()...)
			release()
		}
		if !slices.Equal(together, all) {
			t.Errorf("%d parts have %v together, want %v", parts, together, all)
		}
	}
	defer confine(0, len(all)+1, 0)()
	if got := Usable(); !slices.Equal(got, all) {
		t.Errorf("with more parts than CPUs a goroutine may run on %v, want %v", got, all)
	}
}

func TestAConfinedGoroutinePassesAllCPUsOnToTheNextProgram(t *testing.T) {
	all := Usable()
	defer confine(0, 2, 0)()
	if BeforeExec(); !slices.Equal(Usable(), all) {
		t.Errorf("it would inherit %v, want %v", Usable(), all)
	}
}

func TestAGoroutineThatIsCrowdedOutOfItsPartGetsAllCPUs(t *testing.T) {
	all := Usable()
	if _, err := os.Stat("/proc/self/schedstat"); err != nil || len(all) < 2 {
		t.Skip("it takes two CPUs, and a kernel that counts the waits for them")
	}
	defer crowdedParts.Clear()
	var free atomic.Bool
	var threads sync.WaitGroup
	for range 4 {
		threads.Go(func() {
			runtime.LockOSThread() // The thread ends with us.
			defer keepUnlessCrowded(setOf(all[:1]), setOf(all), func() bool { return true })()
			for start := time.Now(); !free.Load() && time.Since(start) < time.Minute; {
				if len(Usable()) == len(all) {
					free.Store(true)
				}
			}
		})
	}
	if threads.Wait(); !free.Load() {
		t.Error("four goroutines have had to share one CPU for a minute")
	}
}

func TestOnlyALastingWaitBesideOtherProcessesIsCrowding(t *testing.T) {
	var c crowding
	var now time.Time
	for _, step := range []struct {
		intervals       int
		waited          time.Duration
		rivals, crowded bool
	}{
		{1, time.Second, true, false},
		{50, crowdingInterval / 10, true, false},
		{50, crowdingInterval / 2, false, false},
		{1, crowdingInterval / 2, true, true},
		{200, 0, true, true},
		{200, 0, true, false},
	} {
		for range step.intervals {
			now = now.Add(crowdingInterval)
			c.note(step.waited, now, func() bool { return step.rivals })
		}
		if c.crowded(now) != step.crowded {
			t.Errorf("after %+v its share is %.2f", step, c.share)
		}
	}
}

func TestAThreadGetsItsPriorityBack(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	priority := func() int {
		got, _ := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
		return got
	}
	before, lower := priority(), raisePriority(unix.Gettid(), priorityStep)
	raised := priority()
	if lower(); raised < before || priority() != before {
		t.Errorf("its priority went from %d to %d, and then to %d", before, raised, priority())
	}
}

func TestAHurriedThreadPassesItsPriorityToNoLaterWork(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	nice := func() int32 {
		attr, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			t.Fatal(err)
		}
		return attr.Nice
	}
	before := nice()
	release := Hurry()
	if nice() == before {
		release()
		t.Skip("this process may not raise its priority")
	}
	if release(); nice() != before {
		t.Errorf("after its release the thread's nice value is %d, want %d", nice(), before)
	}
	defer Hurry()()
	if BeforeExec(); nice() != before {
		t.Errorf("the next program's nice value would be %d, want %d", nice(), before)
	}
}

func TestLoopsGoAheadOnlyBesideAVacantPartAndNeverOfTheSyncer(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer inUse.Store(nil)
	priorityUntil := func(release func()) int {
		defer release()
		got, _ := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
		return got
	}
	usual := priorityUntil(func() {})
	if len(Usable()) < 2 || priorityUntil(raisePriority(unix.Gettid(), 3*priorityStep)) != usual+3*priorityStep {
		t.Skip("it takes two CPUs, and the right to raise priorities")
	}
	for loops, ahead := range map[int]bool{1: true, 2: false} {
		places := NewPlaces(2, loops)
		loop, syncer, toucher := priorityUntil(places.Confine(0)), priorityUntil(Hurry()), priorityUntil(KeepOffLoops())
		if loop > usual != ahead || syncer <= loop || toucher != usual {
			t.Errorf("with %d loops on 2 CPUs a loop has priority %d, the syncer %d and other work %d, from %d", loops, loop, syncer, toucher, usual)
		}
	}
}
