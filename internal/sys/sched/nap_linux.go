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
