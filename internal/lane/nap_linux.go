package lane

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// nap sleeps for well under a millisecond, which the runtime's timers cannot.
// It keeps its processor, so nothing is handed over. A signal, as for the
// garbage collector, ends it early.
func nap(d time.Duration) {
	ts := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0)
}

// hurry asks the kernel for short time slices for the caller's thread. It gets
// no more CPU by that, but on waking it goes ahead of threads that run for long.
func hurry() {
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		attr.Runtime, attr.Flags = uint64(ownTurns), unix.SCHED_FLAG_RESET_ON_FORK
		_ = unix.SchedSetAttr(0, attr, 0) // It is only advice.
	}
}
