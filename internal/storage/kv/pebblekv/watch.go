package pebblekv

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	watchInterval = 100 * time.Millisecond

	// Without cgo each block in the cache is three objects for the collector to follow, and a gigabyte of them
	// takes it a quarter of a second. The page cache holds the same blocks at no such cost, and compressed.
	// So the block cache gets only this much, and a share of the tables' size for their filters and indexes.
	minBlockCacheBytes = 128 << 20
	blockCacheShare    = 500

	// Reads slow down with each sublevel of level 0. Between these depths ever more writes should be refused.
	behindSublevels, overwhelmedSublevels = 3 * l0CompactionThreshold, 8 * l0CompactionThreshold
)

// condition is what Pebble last said of itself. To ask takes its main lock, which a stalled write may hold.
type condition struct {
	sublevels, memtables atomic.Int64
	// stalled says that Pebble takes no write until a flush or a compaction ends.
	stalled atomic.Bool
}

// Behind returns the share of new writes, from 0 to 1, that should be refused to let flushes and compactions catch up.
func (e *Engine) Behind() float64 {
	if e.condition.stalled.Load() {
		return 1
	}
	if e.cfg.Disk.Full() {
		return 0 // Compactions may be waiting for room, which only the deletes that are still taken can make.
	}
	return min(max(float64(e.condition.sublevels.Load()-behindSublevels)/(overwhelmedSublevels-behindSublevels), 0), 1)
}

// watch keeps the condition and the block cache's size current, until the engine is closed.
func (e *Engine) watch(cache *pebble.Cache) {
	tick := time.NewTicker(watchInterval)
	defer tick.Stop()
	for release := func() {}; ; {
		m := e.measure()
		// Pebble takes its memtables out of the cache's size. So that is all of our memory, and what neither needs is reserved.
		needed := int64(m.MemTable.Size+m.MemTable.ZombieSize) + minBlockCacheBytes + m.Total().TablesSize/blockCacheShare
		release()
		release = cache.Reserve(int(max(cache.MaxSize()-needed, 0)))
		select {
		case <-e.crew.Life.Done():
			release()
			return
		case <-tick.C:
		}
	}
}

func (e *Engine) measure() *pebble.Metrics {
	m := e.db.Metrics()
	e.condition.sublevels.Store(int64(m.Levels[0].Sublevels))
	e.condition.memtables.Store(m.MemTable.Count)
	return m
}
