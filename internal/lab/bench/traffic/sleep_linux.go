package traffic

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleep is good to about 60 µs. An idle Go program's timers are good to a
// millisecond, which is longer than a lookup. It may return early.
func sleep(d time.Duration) {
	spec := unix.NsecToTimespec(d.Nanoseconds())
	_ = unix.Nanosleep(&spec, nil)
}
