package affinity

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A thread that is confined to one CPU cannot get out of the way of another process's. If that one has a higher
// priority, ours waits for tens of milliseconds while other CPUs are idle. The kernel counts how long each thread has
// waited for a CPU, so one that waits much is let out of its part. journal/slow-machines.md has the measurements.

const (
	crowdingInterval = 100 * time.Millisecond
	// Each interval has this weight in the average part of the time that the thread waits.
	crowdingWeight = 0.125
	// It is let out above the first of these, and confined again below the second.
	crowdedShare, clearShare = 0.2, 0.04
)

// crowding follows how much one thread waits for a CPU.
type crowding struct {
	share   float64
	crowded bool
}

// note takes how long the thread has waited in the last interval, and reports whether crowded has changed.
func (c *crowding) note(waited time.Duration) (changed bool) {
	c.share += (min(float64(waited)/float64(crowdingInterval), 1) - c.share) * crowdingWeight
	was := c.crowded
	c.crowded = c.share > crowdedShare || c.crowded && c.share > clearShare
	return c.crowded != was
}

// watchCrowding gives a thread the whole set of CPUs while it is crowded, and its own otherwise, until stop is called.
func watchCrowding(thread int, own, whole *unix.CPUSet) (stop func()) {
	done := make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		var c crowding
		ticks := time.Tick(crowdingInterval)
		for before := time.Duration(0); ; {
			select {
			case <-done:
				return
			case <-ticks:
			}
			total := timeWaited(thread)
			switch changed := before > 0 && c.note(max(total-before, 0)); {
			case changed && c.crowded:
				_ = unix.SchedSetaffinity(thread, whole)
			case changed:
				_ = unix.SchedSetaffinity(thread, own)
			}
			before = total
		}
	})
	return func() {
		close(done)
		watcher.Wait()
	}
}

// timeWaited returns how long a thread has waited for a CPU in all, or 0 if the kernel does not say.
func timeWaited(thread int) time.Duration {
	task, err := procfs.NewProc(thread)
	if err != nil {
		return 0
	}
	stat, _ := task.Schedstat()
	return time.Duration(stat.WaitingNanoseconds)
}
