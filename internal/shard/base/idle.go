package base

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Idle implements shard.Idler. What is left for the rare ticks only frees space: trimming the change log, aging
// results, purging tombstones, and dropping captured changes.
func (l *leader) Idle() bool {
	for range l.locks.All() {
		return false
	}
	for _, f := range l.feeder.feeds {
		if len(f.unlogged.entries) > 0 {
			return false
		}
	}
	unsent := len(l.invalidator.unacknowledged) + len(l.wakes.refused) + len(l.pusher.outgoing.gathering)
	if unsent > 0 || l.wakes.logEnd != l.state.LogEnd || l.standing.hasAbandonedMarks() {
		return false
	}
	waiting := len(l.early) + len(l.throttle.awaitingTurn) + len(l.watchers.waiting) + len(l.parent.pulls)
	defined := l.table != nil && l.table.Version == l.term.View().Table(l.table.Id).GetVersion()
	building := !l.backfills.Idle() ||
		slices.ContainsFunc(l.builds, func(b *build) bool { return b.State == api.Index_BUILDING })
	return waiting == 0 && defined && !building && l.reconciling == nil && !l.changesShape() && l.expirer.Idle()
}

// changesShape reports whether the catalog is waiting for this shard's reports, to go on with a split, merge or drop.
func (l *leader) changesShape() bool {
	return l.sealing || l.state.Dirty != nil || l.table.Dropping || topology.ChildIn(l.table, l.id) != nil
}

// Idle implements shard.Idler.
func (c *child) Idle() bool { return c.serving != nil && c.serving.Idle() }
