package memory

import (
	"context"
	"runtime"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/beat"
)

// The runtime begins a collection so late that whoever allocates must help to mark, or the heap would pass its goal.
// That takes a loop away from its requests just when they are many. A collection that begins a second sooner is
// done by the background workers alone, and so is its sweep. journal/speed/long-runs.md has the measurements.

const (
	lookInterval = 500 * time.Millisecond
	// A collection begins when the heap would reach its goal within so many looks.
	looksAhead = 2
)

// heap is one look at the runtime's accounts, in bytes but for the collections.
type heap struct{ size, live, goal, allocated, collections int64 }

func lookAtHeap() heap {
	m := metricsOf("/memory/classes/heap/objects:bytes", "/gc/heap/live:bytes", "/gc/heap/goal:bytes",
		"/gc/heap/allocs:bytes", "/gc/cycles/total:gc-cycles")
	return heap{m[0], m[1], m[2], m[3], m[4]}
}

// collectionDue leaves a heap to the runtime until half of its room is used, so that collections become at most twice
// as frequent. It does the same if the heap fills within a few looks, or if its size may include unswept garbage.
func (h heap) collectionDue(before heap) bool {
	soon, halfRoom := looksAhead*(h.allocated-before.allocated), (h.goal-h.live)/2
	return h.collections == before.collections && soon <= halfRoom && h.size+soon >= h.goal-halfRoom/8
}

// CollectEarly begins collections a little before the runtime would, until the context ends.
func CollectEarly(ctx context.Context) {
	for before := lookAtHeap(); ; {
		select {
		case <-ctx.Done():
			return
		case <-beat.Next(lookInterval):
		}
		now := lookAtHeap()
		if now.collectionDue(before) {
			runtime.GC()
		}
		before = now
	}
}
