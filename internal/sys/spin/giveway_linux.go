package spin

import "golang.org/x/sys/unix"

// GiveWay lets any thread run that is waiting for this one's CPU. If none is, it returns at once.
func GiveWay() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
