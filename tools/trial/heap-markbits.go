//go:build ignore

package main

import (
	"fmt"
	"os"
	"runtime/metrics"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func init() {
	if len(os.Args) < 3 || os.Args[1] == "bench" {
		return
	}
	on := false
	for _, n := range strings.Fields(os.Getenv("HEAPON")) {
		on = on || strings.Contains(strings.Join(os.Args, " ")+" ", "/"+n+" ") || strings.Contains(strings.Join(os.Args, " ")+" ", "="+n+" ")
	}
	go func() { // faults around each collection
		m := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
		var ring [8]int64
		last := uint64(0)
		for i := 0; ; i++ {
			time.Sleep(25 * time.Millisecond)
			var u syscall.Rusage
			syscall.Getrusage(0, &u)
			metrics.Read(m)
			if c := m[0].Value.Uint64(); c != last {
				last = c
				fmt.Fprintln(os.Stderr, "gc faults in 200ms", u.Minflt-ring[i%8], "on", on)
			}
			ring[i%8] = u.Minflt
		}
	}()
	if !on {
		return
	}
	go func() {
		time.Sleep(300 * time.Millisecond)
		type span struct{ a, b uintptr }
		var known []span
		for first := true; ; first = false {
			text, _ := os.ReadFile("/proc/self/maps")
			var now []span
			for line := range strings.Lines(string(text)) {
				f := strings.Fields(line)
				var s span
				if fmt.Sscanf(f[0], "%x-%x", &s.a, &s.b); f[1] == "rw-p" && len(f) == 5 || len(f) > 5 && strings.Contains(line, "[anon: Go: gc bits") {
					now = append(now, s)
				} else if strings.Contains(line, "[anon:") && i0(first) {
					fmt.Fprint(os.Stderr, "map ", line)
				}
			}
			began, total := time.Now(), uintptr(0)
			pop := func(a, b uintptr) {
				if !first && b > a && b-a <= 3<<20 {
					total += b - a
					for ; a < b; a += 64 << 10 {
						unix.Syscall(unix.SYS_MADVISE, a, min(64<<10, b-a), unix.MADV_POPULATE_WRITE)
					}
				}
			}
			for _, s := range now {
				for _, k := range known {
					if k.b > s.a && k.a < s.b {
						pop(s.a, k.a)
						s.a = k.b
					}
				}
				pop(s.a, s.b)
			}
			known = now
			fmt.Fprintln(os.Stderr, "populated KB", total>>10, time.Since(began), len(now))
			time.Sleep(250 * time.Millisecond)
		}
	}()
}

func i0(b bool) bool { return b }
