package pebblekv

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/blocking"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/sys/spin"
)

// napping says that some goroutine of the process rests, and has kept its processor.
var napping atomic.Bool

// sleep is a rest between two time slices of a flush, a compaction, a merge or a sweep. To give up the processor
// costs a quarter of a slice, so one of them may keep its own. If several did, they would have all that a node can
// spare, and a read off the lane would wait for milliseconds before it began.
func sleep(d time.Duration) {
	if napping.Swap(true) {
		blocking.Sleep(d)
		return
	}
	sched.Nap(d)
	napping.Store(false)
}

// Reading or writing so many bytes takes about a time slice, if each key counts for some more.
const bytesInSlice, bytesPerKey = 48 << 10, 64

// A courtesy is for bulk work that is too urgent to rest, such as copying a replica. The kernel would leave a loop
// that wakes on the same CPU waiting for milliseconds, so the work gives way after each time slice.
type courtesy struct{ bytes int }

func (c *courtesy) after(key, value []byte) {
	if c.bytes += len(key) + len(value) + bytesPerKey; c.bytes >= bytesInSlice {
		c.bytes = 0
		spin.GiveWay()
	}
}
