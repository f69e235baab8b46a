//go:build ignore

package main

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// HEAPVARS=slice:procs,... takes turns each second from HEAPAT on, with two collections in each.
func init() {
	at, _ := strconv.ParseInt(os.Getenv("HEAPAT"), 10, 64)
	if at == 0 || len(os.Args) < 3 || os.Args[1] == "bench" {
		return
	}
	vars := strings.Split(os.Getenv("HEAPVARS"), ",")
	go func() {
		base := 0
		for i := 0; ; i++ {
			sec := time.Unix(at+int64(i), 0)
			time.Sleep(time.Until(sec.Add(-50 * time.Millisecond)))
			if base == 0 {
				base = runtime.GOMAXPROCS(0)
			}
			s, p, _ := strings.Cut(vars[i%len(vars)], ":")
			slice, _ := strconv.Atoi(s)
			more, _ := strconv.Atoi(p)
			runtime.GOMAXPROCS(base + more)
			threads, _ := os.ReadDir("/proc/self/task")
			for _, t := range threads {
				id, _ := strconv.Atoi(t.Name())
				if a, err := unix.SchedGetAttr(id, 0); err == nil && a.Nice == 0 && a.Policy == unix.SCHED_NORMAL {
					unix.SchedSetAttr(id, &unix.SchedAttr{Runtime: uint64(slice) * 1000}, 0)
				}
			}
			for _, ms := range []time.Duration{100, 550} {
				time.Sleep(time.Until(sec.Add(ms * time.Millisecond)))
				go runtime.GC()
			}
		}
	}()
}
