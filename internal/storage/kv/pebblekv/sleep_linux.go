package pebblekv

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleep lasts well under a millisecond, which the runtime's timers cannot. It keeps its processor, for the
// reason that package futex gives. A signal, as for the garbage collector, ends it early.
func sleep(d time.Duration) {
	ts := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0)
}

// sleepAside lets the runtime take its processor, since there may be more such sleepers than it has to spare.
func sleepAside(d time.Duration) {
	ts := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&ts, nil)
}
