package pebblekv

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/blocking"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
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
