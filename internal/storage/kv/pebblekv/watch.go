package pebblekv

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	watchInterval = 100 * time.Millisecond

	// Until a flush the owner's log is a commit's only copy on this disk, and nothing reads that before the next
	// start. It could rot unseen for months on a quiet node. So no commit waits much longer than this.
	defaultFlushAfter = time.Minute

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
	var flushed flushes
	for release := func() {}; ; {
		m := e.measure()
		e.flushIfStale(&flushed, m.Flush.Count)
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

// flushes is when the memtable was last seen to be flushed.
type flushes struct {
	count int64
	at    time.Time
}

// flushIfStale spares a full disk, on which each flush would only deepen level 0.
func (e *Engine) flushIfStale(last *flushes, count int64) {
	now := time.Now()
	if count != last.count || last.at.IsZero() {
		*last = flushes{count, now}
	}
	if now.Sub(last.at) < cmp.Or(e.cfg.flushAfter, defaultFlushAfter) || e.cfg.Disk.Full() || e.condition.stalled.Load() || !e.written.Swap(false) {
		return
	}
	last.at = now
	_, err := e.db.AsyncFlush()
	e.must(err)
}

func (e *Engine) measure() *pebble.Metrics {
	m := e.db.Metrics()
	e.condition.sublevels.Store(int64(m.Levels[0].Sublevels))
	e.condition.memtables.Store(m.MemTable.Count)
	return m
}
