package affinity

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A thread that is confined to one CPU cannot get out of the way of another process's. If that one has a higher
// priority, ours waits for tens of milliseconds while other CPUs are idle. The kernel counts how long each thread has
// waited for a CPU, so one that waits much is let out of its part. journal/cluster/slow-machines.md has the measurements.

const (
	// The wait is read this soon after a thread is confined, and then at each interval.
	firstReading, crowdingInterval = 10 * time.Millisecond, 100 * time.Millisecond
	// Each interval has this weight in the average part of the time that the thread waits.
	crowdingWeight = 0.125
	// Above this average it is let out. It then waits less, so only another try shows whether the rival has gone.
	crowdedShare, retryAfter = 0.2, 30 * time.Second
)

// crowding follows how much the threads that are confined to one part wait for a CPU.
type crowding struct {
	mu    sync.Mutex
	share float64
	until time.Time
}

// crowdedParts has a *crowding for each set of CPUs that has been a part. It outlasts a thread's confinement, since a
// loop that is kept waiting is soon taken over by another thread.
var crowdedParts sync.Map

// note takes how long a thread has waited in the last interval. Waits for this process's own threads let it out of
// nothing: a collection or a bulk load is on all CPUs at once, and the loops would then wait for each other as well.
func (c *crowding) note(waited time.Duration, now time.Time, hasRivals func() bool) {
	c.share += (min(float64(waited)/float64(crowdingInterval), 1) - c.share) * crowdingWeight
	if c.share > crowdedShare && hasRivals() {
		c.until = now.Add(retryAfter)
	}
}

func (c *crowding) crowded(now time.Time) bool { return now.Before(c.until) }

// keepUnlessCrowded keeps the calling thread on its own CPUs, but gives it the whole set and a higher priority while
// those are crowded. Once stop has returned, it leaves the thread alone.
func keepUnlessCrowded(own, whole *unix.CPUSet, hasRivals func() bool) (stop func()) {
	known, _ := crowdedParts.LoadOrStore(*own, &crowding{})
	c, thread := known.(*crowding), unix.Gettid()
	var given *unix.CPUSet
	lower := func() {}
	place := func() {
		wanted := own
		if c.crowded(time.Now()) {
			wanted = whole
		}
		if wanted != given {
			given = wanted
			_ = unix.SchedSetaffinity(thread, wanted) // It is only for speed.
			if lower(); wanted == whole {
				lower = raisePriority(thread)
			}
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	place()
	var timer *time.Timer // nil once stopped
	var before time.Duration
	timer = time.AfterFunc(firstReading, func() {
		total := timeWaited(thread)
		c.mu.Lock()
		defer c.mu.Unlock()
		if timer == nil {
			return
		}
		if before > 0 {
			c.note(max(total-before, 0), time.Now(), hasRivals)
		}
		before = total
		place()
		timer.Reset(crowdingInterval)
	})
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		timer.Stop()
		timer = nil
		lower()
	}
}

// raisePriority puts a thread ahead of compactions and the collector, if the process is allowed to, until lower is
// first called. Where CPUs are short, those can wait and requests cannot.
func raisePriority(thread int) (lower func()) {
	const steps = 15
	attr, err := unix.SchedGetAttr(thread, 0)
	if err != nil || unix.Setpriority(unix.PRIO_PROCESS, thread, int(attr.Nice)-steps) != nil {
		return func() {}
	}
	return sync.OnceFunc(func() { _ = unix.Setpriority(unix.PRIO_PROCESS, thread, int(attr.Nice)) })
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
