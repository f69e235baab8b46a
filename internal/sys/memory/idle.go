package memory

import (
	"context"
	"runtime/debug"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/beat"
)

// A heap may grow to several times what is live before it is collected, and the runtime then keeps those pages for the
// next time. On an idle node that is most of its memory, which matters where hundreds share a machine.

const (
	// A process is idle if it has allocated less than idleAllocation in the last idleInterval.
	idleInterval   = 5 * time.Second
	idleAllocation = 2 << 20
	// A collection must be worth so much, and a quarter of what is live.
	leastRelease = 4 << 20
)

// ReleaseWhenIdle gives a small node's garbage back to the kernel whenever it is idle, until the context ends.
// A large node keeps its pages, since it would have to wait for the kernel when the next load came.
func ReleaseWhenIdle(ctx context.Context, memory int64) {
	var r releaser
	for memory < largeMemory {
		select {
		case <-ctx.Done():
			return
		case <-beat.Next(idleInterval):
		}
		if r.due(metric("/gc/heap/allocs:bytes"), metric("/gc/heap/live:bytes")) {
			debug.FreeOSMemory()
		}
	}
}

// releaser has the bytes that had ever been allocated at the last look, and at the last release.
type releaser struct{ looked, released int64 }

func (r *releaser) due(allocated, live int64) bool {
	due := allocated-r.looked < idleAllocation && allocated-r.released > max(leastRelease, live/4)
	if r.looked = allocated; due {
		r.released = allocated
	}
	return due
}
