package memory

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"
)

const (
	largeMemory   = 1 << 30
	touchInterval = 500 * time.Millisecond
	// Pages are touched this long before the heap should reach them, so an idle node touches few.
	touchAhead = 8 * time.Second
	// More than so many slow pages were not all slow by chance.
	fewSlowPages = 32
)

// slowPages counts those that have taken over a millisecond, as they do where a virtual machine's host supplies memory
// only when it is first touched.
var slowPages atomic.Int64

// UseHugePages must be called first, while the heap is small. For a large node,
// touch then has the kernel supply the heap's pages before a lane needs them,
// until its context ends. A small node would only waste memory by that.
func UseHugePages(memory int64) (touch func(context.Context)) {
	if memory < largeMemory {
		return func(context.Context) {}
	}
	pages := reserveHugePages(memory)
	return func(ctx context.Context) {
		ticker := time.NewTicker(touchInterval)
		defer ticker.Stop()
		for before := metric("/gc/heap/allocs:bytes"); ctx.Err() == nil; <-ticker.C {
			allocated := metric("/gc/heap/allocs:bytes")
			soon := metric("/memory/classes/heap/objects:bytes") + (allocated-before)*int64(touchAhead/touchInterval)
			pages.touch(min(soon, cmp.Or(goal.Load(), metric("/gc/heap/goal:bytes"))) * 9 / 8)
			before = allocated
		}
	}
}
