package affinity

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// A process has rivals if others use so many of its CPUs. The kernel's own threads use less.
	rivalCPUs = 0.75
	// That is judged over a time within these bounds. The kernel's counts are too coarse for a shorter one.
	leastRivalWindow, mostRivalWindow = 300 * time.Millisecond, 2 * retryAfter
)

// rivalMeter measures how much other processes use this one's CPUs. It is safe for concurrent use.
type rivalMeter struct {
	mu sync.Mutex
	// At readAt, so many seconds of those CPUs' time had gone to anything but other processes.
	readAt    time.Time
	explained float64
	found     bool
}

var rivals rivalMeter

// present reports whether there have lately been rivals. It knows that only from the second call on.
func (m *rivalMeter) present(cpus *unix.CPUSet) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if window := time.Since(m.readAt); window >= leastRivalWindow {
		explained, err := explainedSeconds(cpus)
		used := float64(cpus.Count()) - (explained-m.explained)/window.Seconds()
		m.found = err == nil && window <= mostRivalWindow && used >= rivalCPUs
		m.readAt, m.explained = time.Now(), explained
	}
	return m.found
}

// explainedSeconds returns for how long some CPUs have been idle, stolen, in interrupts, or at work for this process.
func explainedSeconds(cpus *unix.CPUSet) (float64, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := fs.Stat()
	if err != nil {
		return 0, err
	}
	var own unix.Rusage
	err = unix.Getrusage(unix.RUSAGE_SELF, &own)
	seconds := time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()
	for number, cpu := range stat.CPU {
		if cpus.IsSet(int(number)) {
			seconds += cpu.Idle + cpu.Iowait + cpu.Steal + cpu.IRQ + cpu.SoftIRQ
		}
	}
	return seconds, err
}
