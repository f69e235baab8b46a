package pebblekv

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// backgroundNice leaves a compaction a quarter of a core that a lane wants too.
const backgroundNice = 5

// stepBack lowers the priority of the calling goroutine for the rest of its life.
// Its thread ends with it, since a thread cannot raise its priority again.
func stepBack() {
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), backgroundNice) // It is only advice.
}
