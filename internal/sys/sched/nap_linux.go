package sched

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Nap sleeps for well under a millisecond, which the runtime's timers cannot.
// It keeps its processor, so nothing is handed over. A signal, as for the
// garbage collector, ends it early.
func Nap(d time.Duration) {
	ts := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0)
}

// GiveWay lets any thread run that is waiting for this one's CPU. If none is, it returns at once.
func GiveWay() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
