package pebblekv

import (
	"os"
	"syscall"
	"time"
)

var yieldMode = os.Getenv("YIELD")

type courtesy struct{ bytes int }

func (c *courtesy) after(bytes int) {
	if c.bytes += bytes + 64; c.bytes >= 48<<10 {
		switch c.bytes = 0; yieldMode {
		case "yield":
			_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0)
		case "sleep":
			sleep(time.Microsecond)
		}
	}
}

func (s *snapshot) Scan(lo, hi []byte, reverse bool, visit func(key, value []byte) bool) {
	var c courtesy
	s.view.Scan(lo, hi, reverse, func(key, value []byte) bool {
		c.after(len(key) + len(value))
		return visit(key, value)
	})
}
