package blocking

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

// BenchmarkSleep has three goroutines work and rest as compactions do, and times how long the work that a loop hands
// off waits for a processor. Use -cpu 4 -benchtime 2000x. Package coldread tests and times ReadAt.
func BenchmarkSleep(b *testing.B) {
	for name, rest := range map[string]func(time.Duration){"keeping": sched.Nap, "yielding": Sleep} {
		b.Run(name, func(b *testing.B) {
			var all sync.WaitGroup
			var over atomic.Bool
			var slicesDone atomic.Int64
			for range 3 {
				all.Go(func() {
					for ; !over.Load(); slicesDone.Add(1) {
						spin(100 * time.Microsecond)
						rest(300 * time.Microsecond)
					}
				})
			}
			waits, cpu := make([]time.Duration, b.N), cpuTime()
			for i := range b.N {
				began := time.Now()
				all.Go(func() { waits[i] = time.Since(began) })
				if sched.Nap(500 * time.Microsecond); i%8 == 7 {
					runtime.Gosched()
				}
			}
			over.Store(true)
			all.Wait()
			slices.Sort(waits)
			b.ReportMetric(float64(waits[b.N/2].Microseconds()), "median-µs-for-a-processor")
			b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(max(slicesDone.Load(), 1)), "cpu-µs/slice")
		})
	}
}

func spin(d time.Duration) {
	for began := time.Now(); time.Since(began) < d; {
		continue
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
