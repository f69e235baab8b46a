//go:build ignore

package main

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"runtime/trace"
	"time"
)

func init() {
	dir := os.Getenv("HEAPDIR")
	if dir == "" || len(os.Args) < 3 || os.Args[2] == "echo" {
		return
	}
	if os.Getenv("HEAPGC") == "" {
		runtime.MemProfileRate = 32 << 10
	}
	name := fmt.Sprint(dir, "/node", os.Getpid())
	gen := os.Args[1] == "bench"
	if gen {
		name = dir + "/gen"
	}
	snap := func(s string) {
		runtime.GC()
		m := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/objects:objects"}, {Name: "/sched/goroutines:goroutines"}}
		metrics.Read(m)
		t := fmt.Sprint(time.Now().UnixMilli())
		for _, x := range m {
			t += fmt.Sprint(" ", x.Value.Uint64())
		}
		os.WriteFile(name+s+".txt", []byte(t+"\n"), 0o644)
		f, _ := os.Create(name + s + ".heap")
		pprof.Lookup("heap").WriteTo(f, 0)
		f.Close()
	}
	go func() {
		for {
			if _, err := os.Stat(dir + "/steady-generator.pprof"); err == nil {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
		t0 := time.Now()
		at := func(s float64) { time.Sleep(time.Until(t0.Add(time.Duration(s * 1e9)))) }
		if w := os.Getenv("HEAPGC"); w != "" {
			for i := 0; i < 18 && (w == "gen") == gen; i++ {
				time.Sleep(time.Until(time.Now().Truncate(500 * time.Millisecond).Add(500 * time.Millisecond)))
				runtime.GC()
			}
			return
		}
		if os.Getenv("HEAPNOSNAP") == "" { snap("A") }
		if gen { at(3) } else { at(5) }
		if os.Getenv("HEAPTRACE") != "" {
			f, _ := os.Create(name + ".trace")
			trace.Start(f)
			time.Sleep(100 * time.Millisecond)
			runtime.GC()
			time.Sleep(100 * time.Millisecond)
			trace.Stop()
			f.Close()
		}
		at(8)
		if os.Getenv("HEAPNOSNAP") == "" { snap("B") }
	}()
}
