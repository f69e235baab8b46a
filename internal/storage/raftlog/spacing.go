package raftlog

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
)

// A syncer that goes from one sync to the next takes a CPU from a loop several times in each, and on a busy node
// lookups wait for that. Its writes go in groups then, so they lose little if syncs are spaced out.
// journal/speed/disk-work.md has the measurements.

const (
	// While a lane is busy, a sync begins at least this long after the last one began.
	busySyncGap = time.Millisecond
	// A busy lane says so with each group, and is believed for longer than it takes until the next.
	busyFor = 10 * time.Millisecond
	// A test that skips prompt syncs gets this gap, which is longer than even a slow disk's sync.
	forcedSyncGap = 20 * time.Millisecond
)

type spacing struct {
	busy atomic.Bool
	// These are the syncer's.
	busyAt, lastSync time.Time
}

// NoteBusy says that the Writer's lane has little time to spare.
func (w *Writer) NoteBusy() { w.store.spacing.busy.Store(true) }

// wait returns how long the next sync is put off.
func (p *spacing) wait(now time.Time) time.Duration {
	if failpoint.Skip("prompt-sync") {
		return max(forcedSyncGap-now.Sub(p.lastSync), 0)
	}
	if p.busy.Swap(false) {
		p.busyAt = now
	}
	if now.Sub(p.busyAt) > busyFor {
		return 0
	}
	return max(busySyncGap-now.Sub(p.lastSync), 0)
}
