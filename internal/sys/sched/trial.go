package sched

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Long reports something that has just ended, if it took long.
func Long(what string, took, least time.Duration) {
	if took > least {
		var ts unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts)
		fmt.Fprintf(os.Stderr, "LONG %s %d %d %.6f %.6f\n", what, os.Getpid(), unix.Gettid(), float64(ts.Nano())/1e9, took.Seconds())
	}
}
