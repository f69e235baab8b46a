package raftlog

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"
)

// Throwaway switches and traces.

func Knob(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }

var knobPad, knobLate = Knob("P"), Knob("L")

var traces struct {
	sync.Mutex
	all [4][]time.Duration
}

func Trace(kind int, d time.Duration) {
	traces.Lock()
	traces.all[kind] = append(traces.all[kind], d)
	traces.Unlock()
}

func init() {
	go func() {
		for range time.Tick(2 * time.Second) {
			traces.Lock()
			all := traces.all
			traces.all = [4][]time.Duration{}
			traces.Unlock()
			line := ""
			for _, d := range all {
				if len(d) == 0 {
					d = []time.Duration{0}
				}
				slices.Sort(d)
				line += fmt.Sprint(len(d)/2, d[len(d)/2].Microseconds(), d[len(d)*99/100].Microseconds()) + " "
			}
			if f, err := os.OpenFile(os.Getenv("TRACE"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600); err == nil {
				fmt.Fprintln(f, time.Now().UnixMilli(), line)
				f.Close()
			}
		}
	}()
}
