package pebblekv

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleep lasts well under a millisecond, which the runtime's timers cannot.
func sleep(d time.Duration) {
	ts := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&ts, nil) // A signal only ends it early.
}
