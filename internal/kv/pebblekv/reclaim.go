package pebblekv

import (
	"sync"
	"time"
)

// Pebble frees what lies under a range deletion only once that has been flushed and
// has met the data in a compaction, which on a quiet node may be never. So a dropped
// space brings both on. Other range deletions do not: they come with writes.

const (
	// reclaimDelay lets all the spaces of a dropped table share one flush.
	reclaimDelay = 5 * time.Second
	// A compaction out of turn rewrites other spaces' newest tables too. It is
	// worth that if it frees one part in so many of the engine's disk.
	reclaimShare = 50
)

// dropped holds the spaces whose disk has yet to be reclaimed.
type dropped struct {
	mu     sync.Mutex
	spaces []uint64
	// working is held by the one goroutine that reclaims.
	working sync.Mutex
}

func (e *Engine) reclaimSoon(id uint64) {
	e.dropped.mu.Lock()
	defer e.dropped.mu.Unlock()
	e.dropped.spaces = append(e.dropped.spaces, id)
	if len(e.dropped.spaces) == 1 {
		e.crew.Go(e.reclaim)
	}
}

// reclaim ends early if the engine is closed. The deletions are then left to ordinary compactions.
func (e *Engine) reclaim() {
	select {
	case <-time.After(reclaimDelay):
	case <-e.crew.Life.Done():
		return
	}
	e.dropped.working.Lock()
	defer e.dropped.working.Unlock()
	e.dropped.mu.Lock()
	spaces := e.dropped.spaces
	e.dropped.spaces = nil
	e.dropped.mu.Unlock()

	e.Flush()
	var garbage uint64
	for _, id := range spaces {
		r, _ := storedRange(id, nil, nil)
		size, err := e.db.EstimateDiskUsage(r.lower, r.upper)
		e.must(err)
		garbage += size
	}
	if garbage*reclaimShare < uint64(e.db.Metrics().Total().TablesSize) {
		return
	}
	for _, id := range spaces {
		r, _ := storedRange(id, nil, nil)
		err := e.db.Compact(e.crew.Life, r.lower, r.upper, false)
		if e.crew.Life.Err() != nil {
			return
		}
		e.must(err)
	}
}
