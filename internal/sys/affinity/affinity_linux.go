package affinity

import (
	"errors"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"
	_ "unsafe"

	"golang.org/x/sys/unix"
)

// Usable returns the CPUs that this process may run on.
func Usable() (cpus []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// Keep has every thread of this process run only on these CPUs.
func Keep(cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		if cpu < 0 {
			return errors.New("CPUs are numbered from 0")
		}
		set.Set(cpu)
	}
	// A new thread inherits its maker's CPUs, so look again until there is none that we have missed.
	kept := map[int]bool{}
	for before := -1; len(kept) > before; {
		before = len(kept)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			kept[id] = true
		}
	}
	return nil
}

// Pin keeps the calling goroutine on one CPU for the rest of its life. Its thread then ends with it.
func Pin(cpu int) error {
	runtime.LockOSThread()
	setSlice(shortSlice)
	return unix.SchedSetaffinity(0, setOf([]int{cpu}))
}

// Hurry gives the calling goroutine a thread of its own, which goes ahead of loops, compactions and the collector when it wakes.
// It is for threads that work briefly while a request waits. The thread ends with the goroutine, unless that calls release.
func Hurry() (release func()) {
	runtime.LockOSThread()
	lower := raisePriority(unix.Gettid(), inUse.Load().lead()+priorityStep)
	setSlice(shortSlice)
	return func() {
		setSlice(0)
		lower()
		runtime.UnlockOSThread()
	}
}

// confine divides the usable CPUs into so many equal parts, and keeps the calling goroutine on the part with some
// number, until it calls release. Goroutines with different numbers then never wait for each other's CPU. That is
// also safe if other processes use the same CPUs, since every CPU is in some part. With too few CPUs it does nothing.
// While other threads crowd it out of its part, it may use all CPUs again.
//
// The thread also gets a short time slice. That gives it no more CPU, but lets it go ahead of the
// collector's workers and of compactions when it wakes. Its priority is raised by lead.
func confine(part, parts, lead int) (release func()) {
	cpus := Usable()
	if len(cpus) < max(parts, 2) {
		return func() {}
	}
	runtime.LockOSThread() // From now on the runtime makes no new thread from this one, so none inherits its part.
	whole := setOf(cpus)
	confinedFrom.Store(whole)
	own := setOf(cpus[part*len(cpus)/parts : (part+1)*len(cpus)/parts])
	lower := raisePriority(unix.Gettid(), lead)
	stop := keepUnlessCrowded(own, whole, func() bool { return rivals.present(whole) })
	setSlice(shortSlice)
	thread := unix.Gettid()
	return func() {
		stop()
		lower()
		if attr, err := unix.SchedGetAttr(thread, 0); err == nil {
			_ = unix.SchedSetAttr(thread, &unix.SchedAttr{Nice: attr.Nice}, 0)
		}
		_ = unix.SchedSetaffinity(thread, whole)
		runtime.UnlockOSThread()
	}
}

// shortSlice is the shortest that the kernel grants.
const shortSlice = 100 * time.Microsecond

// setSlice changes the calling thread's time slice, or with 0 restores it. Kernels before 6.12 ignore that.
func setSlice(slice time.Duration) {
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Nice: attr.Nice, Runtime: uint64(slice)}, 0)
	}
}

// confinedFrom is the CPUs that were last divided.
var confinedFrom atomic.Pointer[unix.CPUSet]

// firstAttr is how the process was scheduled at its start.
var firstAttr, _ = unix.SchedGetAttr(0, 0)

// BeforeExec undoes what has been done to the calling thread, since the next program would inherit its CPUs and its priority.
func BeforeExec() {
	if firstAttr != nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), int(firstAttr.Nice))
	}
	setSlice(0)
	if whole := confinedFrom.Load(); whole != nil {
		_ = unix.SchedSetaffinity(0, whole)
	}
}

func setOf(cpus []int) *unix.CPUSet {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return &set
}

func Renew() (stayed bool) {
	thread := unix.Gettid()
	runtime.UnlockOSThread()
	goyield()
	runtime.LockOSThread()
	return unix.Gettid() == thread
}

//go:linkname goyield runtime.goyield
func goyield()
