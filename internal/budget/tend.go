package budget

import (
	"context"
	"runtime"
	"time"
)

// A collection slows its node for about 20 ms. That is under 1% of its time, but
// a request passes three to six nodes, so collections at random times are what
// its p99 would be made of. Large nodes therefore collect together, by the wall
// clock, a little before they must. A wrong clock only spoils the sharing.

const (
	// Collections begin at multiples of a slot, and by choice at multiples of many.
	slot        = 500 * time.Millisecond
	maxSlots    = 128
	largeMemory = 1 << 30
	// Pages are touched this long before the heap should reach them.
	touchAhead = 8 * time.Second
)

// PrepareHeap must be called first, while the heap is small. For a large node,
// tend then times the collections, and touches the heap's pages before it needs
// them, until its context ends. A small node would only waste memory by that.
func PrepareHeap(memory int64) (tend func(context.Context)) {
	if memory < largeMemory {
		return func(context.Context) {}
	}
	pages := reserveHugePages(memory)
	return func(ctx context.Context) { tendHeap(ctx, memory, pages) }
}

func tendHeap(ctx context.Context, memory int64, pages hugePages) {
	for allocated := metric("/gc/heap/allocs:bytes"); ; {
		next := time.Now().Truncate(slot).Add(slot)
		select {
		case <-time.After(time.Until(next)):
		case <-ctx.Done():
			return
		}
		before := allocated
		allocated = metric("/gc/heap/allocs:bytes")
		// Not the runtime's own goal, which is wild from the end of a collection until pace has run.
		live := liveHeap()
		h := heap{used: metric("/memory/classes/heap/objects:bytes"), live: live, goal: live + growth(memory, live), perSlot: allocated - before}
		if h.due(next.UnixMilli() / slot.Milliseconds()) {
			runtime.GC()
		}
		pages.touch(min(h.used+h.perSlot*int64(touchAhead/slot), h.goal)*9/8, next.Add(slot*3/4))
	}
}

// heap is in bytes.
type heap struct{ used, live, goal, perSlot int64 }

// due reports whether to collect in a slot: the heap would not last until one whose
// number is rounder. Nodes with any loads thus choose among the same few instants.
func (h heap) due(number int64) bool {
	untilRounder := min(number&-number, maxSlots)
	return h.used+h.perSlot*untilRounder > h.goal*19/20 && h.live+h.perSlot < h.goal
}
