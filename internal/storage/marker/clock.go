package marker

import (
	"sync/atomic"
	"time"
)

// CoarseClock gives an Uptime that may be a few milliseconds old, at a quarter of the cost: it makes the system call
// only once either of Go's clocks has moved on. After a suspension the wall clock has. It is safe for concurrent use.
type CoarseClock struct{ last atomic.Pointer[reading] }

type reading struct {
	at     time.Time
	uptime time.Duration
}

// Uptime returns the time since the machine booted.
func (c *CoarseClock) Uptime() time.Duration {
	const resolution = 10 * time.Millisecond
	now, last := time.Now(), c.last.Load()
	if last == nil || max(now.Sub(last.at), time.Duration(now.UnixNano()-last.at.UnixNano()).Abs()) > resolution {
		last = &reading{now, Uptime()}
		c.last.Store(last)
	}
	return last.uptime
}
