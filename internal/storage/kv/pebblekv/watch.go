package pebblekv

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/ledgerline/internal/sys/beat"
)

const (
	watchInterval = 100 * time.Millisecond
	// An engine that is not written to is watched less often.
	idleWatchInterval = 500 * time.Millisecond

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
	// Likewise between these sizes of the write buffers, so that they do not fill and stop the lanes.
	behindFlushes, overwhelmedFlushes = maxBufferedFlushes - 0.75, maxBufferedFlushes - 0.25
	// Bulk work yields beyond these. The writers of tables no longer rest by then: see pace.go.
	strainedFlushes, strainedSublevels = 1.8, 2 * l0CompactionThreshold
)

// condition is what Pebble last said of itself. To ask takes its main lock, which may be held for long.
type condition struct{ sublevels, obsoleteBytes atomic.Int64 }

// Behind returns the share of new writes, from 0 to 1, that should be refused to let flushes and compactions catch up.
func (e *Engine) Behind() float64 {
	share := (e.buffers.flushes() - behindFlushes) / (overwhelmedFlushes - behindFlushes)
	// On a full disk compactions may be waiting for room, which only the deletes that are still taken can make.
	if !e.cfg.Disk.Full() {
		share = max(share, float64(e.condition.sublevels.Load()-behindSublevels)/(overwhelmedSublevels-behindSublevels))
	}
	return min(max(share, 0), 1)
}

// Strained reports whether flushes or compactions are so far behind that a little more would have writes refused.
func (e *Engine) Strained() bool {
	return e.buffers.flushes() > strainedFlushes || e.condition.sublevels.Load() > strainedSublevels && !e.cfg.Disk.Full()
}

// watch keeps the condition and the block cache's size current, until the engine is closed.
func (e *Engine) watch(cache *pebble.Cache, scheduler pebble.CompactionScheduler) {
	var buffered int64
	var flushed flushes
	for release := func() {}; ; {
		startWaitingCompactions(scheduler)
		m := e.measure()
		e.flushIfStale(&flushed, e.buffers.freezes.Load())
		// The cache's size is all of our memory. What it does not need is reserved.
		// A small node keeps it smaller still, since the write buffers may take a half, and the resident tables most of the rest.
		needed := min(minBlockCacheBytes+m.Total().TablesSize/blockCacheShare, cache.MaxSize()/12)
		release()
		release = cache.Reserve(int(cache.MaxSize() - needed))
		pause := watchInterval
		if now := e.buffers.bytes.Load(); now != buffered || e.Behind() > 0 {
			buffered = now
		} else {
			pause = idleWatchInterval
		}
		select {
		case <-e.crew.Life.Done():
			release()
			return
		case <-beat.Next(pause):
		}
	}
}

// flushes is when the buffers were last seen to be flushed.
type flushes struct {
	count int64
	at    time.Time
}

// flushIfStale spares a full disk, on which each flush would only deepen level 0, unless the disk itself asks.
func (e *Engine) flushIfStale(last *flushes, count int64) {
	now := time.Now()
	if count != last.count || last.at.IsZero() {
		*last = flushes{count, now}
	}
	waited := now.Sub(last.at) >= cmp.Or(e.cfg.flushAfter, defaultFlushAfter)
	if waited && e.buffers.bytes.Load() > 0 && !e.cfg.Disk.Full() || e.cfg.Disk.WantsFlush() {
		e.stale.Store(true)
		signal(e.buffers.flushDue)
	}
}

func (e *Engine) measure() *pebble.Metrics {
	m := e.db.Metrics()
	e.condition.sublevels.Store(int64(m.Levels[0].Sublevels))
	e.condition.obsoleteBytes.Store(int64(m.Table.ObsoleteSize))
	return m
}
