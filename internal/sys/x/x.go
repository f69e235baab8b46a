// Package x switches each idea on or off for a second at a time, by a hash of the wall clock.
package x

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

var bits atomic.Uint64

func On(bit int) bool { return bits.Load()>>bit&1 == 1 }

func Nice(on bool) {
	n := 0
	if on {
		n = -10
	}
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, n)
}

func Run() {
	procs := runtime.GOMAXPROCS(0)
	for {
		next := time.Now().Truncate(time.Second).Add(time.Second)
		time.Sleep(time.Until(next))
		h := uint64(next.Unix()) * 0x9e3779b97f4a7c15
		bits.Store((h ^ h>>32) * 0x9e3779b97f4a7c15 >> 40)
		if On(2) {
			runtime.GOMAXPROCS(procs + 4)
		} else {
			runtime.GOMAXPROCS(procs)
		}
	}
}
