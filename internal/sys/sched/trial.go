package sched

import (
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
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

func init() {
	if dir := os.Getenv("BLOCKS"); dir != "" && len(os.Args) > 1 && os.Args[1] == "node" {
		go func() {
			time.Sleep(10 * time.Second)
			runtime.SetBlockProfileRate(1e6)
			for range time.Tick(10 * time.Second) {
				f, _ := os.Create(fmt.Sprint(dir, "/block", os.Getpid()))
				_ = pprof.Lookup("block").WriteTo(f, 0)
				_ = f.Close()
			}
		}()
	}
}
