// Stall measures how long busy loops are held up by a collection: stall LOOPS MODE:PROCS...
package main

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/ledgerline/internal/sys/affinity"
)

type node struct {
	a, b *node
	data []byte
}

func tree(depth int) *node {
	if depth == 0 {
		return nil
	}
	return &node{tree(depth - 1), tree(depth - 1), make([]byte, 40)}
}

func place(tid int, cpus []int, slice uint64) {
	var set unix.CPUSet
	for _, c := range cpus {
		set.Set(c)
	}
	_ = unix.SchedSetAttr(tid, &unix.SchedAttr{Runtime: slice, Flags: 1}, 0)
	_ = unix.SchedSetaffinity(tid, &set)
}

func main() {
	debug.SetGCPercent(-1)
	all := affinity.Usable()
	loops, _ := strconv.Atoi(os.Args[1])
	heap := tree(20 + len(all)/6)
	for _, spec := range os.Args[2:] {
		mode, p, _ := strings.Cut(spec, ":")
		procs, _ := strconv.Atoi(p)
		runtime.GOMAXPROCS(procs)
		_ = affinity.Keep(all)
		has := func(w string) bool { return strings.Contains(mode, w) }
		var stop atomic.Bool
		var lost, over atomic.Int64
		var wg sync.WaitGroup
		for i := range loops {
			wg.Go(func() {
				mine, slice, tid := all, uint64(0), 0
				if has("pin") {
					mine = all[i*len(all)/loops : (i+1)*len(all)/loops]
				}
				if has("slice") {
					slice = 100_000
				}
				if has("lock") {
					runtime.LockOSThread()
					defer runtime.UnlockOSThread()
				}
				for last := time.Now(); !stop.Load(); {
					if now := unix.Gettid(); now != tid && mode != "none" {
						if tid != 0 {
							place(tid, all, 0)
						}
						tid = now
						place(tid, mine, slice)
					}
					for start := time.Now(); time.Since(start) < 180*time.Microsecond; {
					}
					ts := unix.NsecToTimespec(60_000)
					_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0)
					now := time.Now()
					if gap := now.Sub(last); gap > 600*time.Microsecond {
						lost.Add(int64(gap))
						over.Add(int64(max(gap-3*time.Millisecond, 0)))
					}
					last = now
				}
				place(tid, all, 0)
			})
		}
		const n = 30
		var took time.Duration
		for range n {
			time.Sleep(60 * time.Millisecond)
			start := time.Now()
			runtime.GC()
			took += time.Since(start)
		}
		stop.Store(true)
		wg.Wait()
		each := func(d int64) float64 { return float64(d) / 1e6 / n / float64(loops) }
		fmt.Printf("%d cpus %d loops %-18s collection %.1f ms, loop stalled %.1f, beyond 3 ms %.1f\n", len(all), loops, spec, float64(took)/1e6/n, each(lost.Load()), each(over.Load()))
	}
	runtime.KeepAlive(heap)
}
