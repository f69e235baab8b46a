package affinity

import (
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

var (
	mode  atomic.Pointer[string]
	all   []int
	loops int
	next  atomic.Int32
	mu    sync.Mutex
	tids  [64]atomic.Int64
	// Cycle and Slice are the loop's.
	Cycle, Slice atomic.Int64
	// Hold keeps plain frames until the end of a turn.
	Hold atomic.Bool
)

func has(word string) bool { return slices.Contains(strings.Split(*mode.Load(), "+"), word) }

func setOf(cpus []int) *unix.CPUSet {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return &set
}

func others() *unix.CPUSet {
	if has("excl") && loops < len(all) {
		return setOf(all[loops:])
	}
	return setOf(all)
}

// Trial follows the mode in a file.
func Trial(lanes int) {
	all, loops = Usable(), lanes
	for ; ; time.Sleep(100 * time.Millisecond) {
		text, _ := os.ReadFile("/tmp/xmode")
		if m := strings.TrimSpace(string(text)); mode.Load() == nil || m != *mode.Load() {
			mode.Store(&m)
		}
		cycle, slice := int64(100_000), int64(150_000)
		if has("c250") {
			cycle, slice = 250_000, 300_000
		}
		if has("c0") {
			cycle = 0
		}
		Cycle.Store(cycle)
		Slice.Store(slice)
		Hold.Store(has("hold"))
		threads, _ := os.ReadDir("/proc/self/task")
	each:
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			for i := range loops {
				if tids[i].Load() == int64(id) {
					continue each
				}
			}
			_ = unix.SchedSetaffinity(id, others())
		}
	}
}

// Seat is where a goroutine runs.
type Seat struct {
	number, tid int
	mode        *string
}

// NewSeat is for a loop. The zero Seat is for the syncer.
func NewSeat() *Seat { return &Seat{number: int(next.Add(1))} }

func setSlice(tid int, ns uint64) {
	_ = unix.SchedSetAttr(tid, &unix.SchedAttr{Runtime: ns, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
}

// Keep follows the goroutine to its thread.
func (s *Seat) Keep() {
	tid, m := unix.Gettid(), mode.Load()
	if m == nil || tid == s.tid && m == s.mode {
		return
	}
	slot := (s.number + 63) % 64
	runtime.UnlockOSThread()
	if has("lock") && s.number > 0 {
		runtime.LockOSThread()
	}
	mu.Lock()
	defer mu.Unlock()
	tid = unix.Gettid()
	tids[slot].Store(int64(tid))
	taken := false
	for i := range tids {
		taken = taken || tids[i].Load() == int64(s.tid)
	}
	old, same := s.tid, m == s.mode
	if s.tid, s.mode = tid, m; same && has("none") {
		return
	}
	if old != 0 && !taken {
		_ = unix.SchedSetaffinity(old, others())
		setSlice(old, 0)
	}
	set := others()
	if s.number > 0 && has("one") {
		set = setOf(all[slot : slot+1])
	} else if s.number > 0 && has("share") {
		set = setOf(all[slot*len(all)/loops : (slot+1)*len(all)/loops])
	}
	if s.number > 0 && has("slice") || s.number == 0 && has("sync") {
		setSlice(tid, 100_000)
	} else {
		setSlice(tid, 0)
	}
	_ = unix.SchedSetaffinity(tid, set)
}
