package node

import (
	"cmp"
	"runtime"
	"syscall"
	"time"
)

// cpuMeter returns a function that tells which part of some cores' time the process has used since its last call.
func cpuMeter(cores int) func() float64 {
	cores = cmp.Or(cores, runtime.NumCPU())
	lastAt, lastUsed := time.Now(), int64(0)
	return func() float64 {
		var u syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // It fails only for a bad argument.
		now, used := time.Now(), u.Utime.Nano()+u.Stime.Nano()
		share := float64(used-lastUsed) / float64(now.Sub(lastAt)) / float64(cores)
		lastAt, lastUsed = now, used
		return share
	}
}
