// Package ftrace writes events of all processes into $FTRACE, with the time of day in microseconds. It is for one study.
package ftrace

import (
	"fmt"
	"os"
	"runtime/metrics"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	dir = os.Getenv("FTRACE")
	On  = dir != ""
	mu  sync.Mutex
	buf []byte
)

func init() {
	if !On {
		return
	}
	f, _ := os.Create(fmt.Sprintf("%s/%d.trace", dir, os.Getpid()))
	go func() {
		s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
		var last uint64
		for range time.Tick(100 * time.Millisecond) {
			if metrics.Read(s); s[0].Value.Uint64() != last {
				last = s[0].Value.Uint64()
				P("gc")
			}
			mu.Lock()
			b := buf
			buf = nil
			mu.Unlock()
			f.Write(b)
		}
	}()
}

func P(format string, args ...any) {
	if !On {
		return
	}
	now := time.Now().UnixMicro()
	mu.Lock()
	buf = fmt.Appendf(buf, "%d ", now)
	buf = append(fmt.Appendf(buf, format, args...), '\n')
	mu.Unlock()
}

var variants = os.Getenv("VARIANTS")

// Period is the time between two faults.
const Period = 4

// Variant returns the letters that are on now.
func Variant() string {
	if variants == "" {
		return ""
	}
	return all[int(time.Now().Unix()/Period)%len(all)]
}

var all = strings.Split(variants, ",")

var Cold atomic.Int64

func Is(letter string) bool { return strings.Contains(Variant(), letter) }
