//go:build failpoints

package failpoint

import (
	"fmt"
	"os"
	"sync"
	"time"
)

// A running node reads its clock several times within this, so a longer gap means that it was frozen.
const frozenAfter = 200 * time.Millisecond

var clocks struct {
	sync.Mutex
	ClockFault
	readAt, last, gained time.Duration
}

// Monotonic turns the true time since the node started into what its faulty clock says. That never goes back.
func Monotonic(elapsed time.Duration) time.Duration {
	c := &clocks
	if path == "" {
		return elapsed
	}
	c.Lock()
	defer c.Unlock()
	gap := max(elapsed-c.last, 0)
	c.last += gap
	if c.last-c.readAt > 20*time.Millisecond {
		c.readAt, c.ClockFault = c.last, ClockFault{}
		text, _ := os.ReadFile(ClockFile(path)) // No file means no fault.
		_, _ = fmt.Sscan(string(text), &c.Drift, &c.Jump, &c.Suspends)
	}
	if c.Suspends && gap > frozenAfter {
		c.gained -= gap
	} else {
		c.gained += gap * time.Duration(c.Drift) / 100
	}
	return c.last + c.gained
}

// Wall turns the true time of day into what the node's faulty clock says.
func Wall(now time.Time) time.Time {
	clocks.Lock()
	defer clocks.Unlock()
	return now.Add(clocks.Jump)
}
