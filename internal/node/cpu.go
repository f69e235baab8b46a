package node

import (
	"cmp"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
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

// stealMeter returns a function that tells how many millionths of a virtual machine's CPU time its host has withheld
// since the last call. That is at least 1, or 0 if it is unknown.
func stealMeter() func() int64 {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	var lastStolen, lastTotal float64
	return func() int64 {
		stat, err := fs.Stat()
		cpu := stat.CPUTotal
		total := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Idle + cpu.Iowait + cpu.Steal
		if err != nil || total <= lastTotal {
			return 0
		}
		share := (cpu.Steal - lastStolen) / (total - lastTotal)
		lastStolen, lastTotal = cpu.Steal, total
		return max(int64(share*1e6), 1)
	}
}
