package raftlog

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var gatherFor, _ = time.ParseDuration(os.Getenv("X_GATHER"))

func gather() {
	if ts := unix.NsecToTimespec(int64(gatherFor)); gatherFor > 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0)
	}
}
