package affinity

import (
	"errors"
	"os"
	"runtime"
	"strconv"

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
	var set unix.CPUSet
	set.Set(cpu)
	return unix.SchedSetaffinity(0, &set)
}
