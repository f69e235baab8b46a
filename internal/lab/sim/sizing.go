package sim

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/catalog/sizing"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// In some schedules the catalog reshards by itself, beside the operator. A simulated table is tiny, so the leaders
// report made-up sizes and loads. Only this gives a value a shard of its own, or ends a spread: no command does.

// A pretence is what all leaders report for a while.
type pretence int

const (
	truthful pretence = iota
	tooLarge
	tooSmall
	oneBusyValue
)

// sizingLimits are quick if the schedule reshards by itself. Otherwise they are the defaults, which no schedule reaches.
func (w *world) sizingLimits() sizing.Limits {
	if !w.selfSizing {
		return sizing.Limits{}
	}
	return sizing.Limits{Bytes: 1000, Load: 1000, SplitAfter: 400 * time.Millisecond, MergeAfter: 400 * time.Millisecond}
}

// pretendUntil changes the pretence every few seconds.
func (w *world) pretendUntil(end time.Duration) {
	switch {
	case !w.selfSizing || w.calm || w.now >= end:
		w.pretence = truthful
		return
	case w.pretence == truthful || w.pretence == tooSmall || w.chance(30):
		w.pretence = oneOf(w.schedule, tooLarge, tooLarge, oneBusyValue, oneBusyValue, tooSmall)
	default: // Only what has grown can shrink.
		w.pretence = tooSmall
	}
	w.after(between(w.schedule, 2*time.Second, 6*time.Second), func() { w.pretendUntil(end) })
}

// misreport replaces a leader's size and load. Once the faults have ended they call for no change, so that the cluster can settle.
func (w *world) misreport(r *wire.Report) {
	s := w.view.Shard(r.Shard)
	if !w.selfSizing || s.GetTable() == 0 {
		return
	}
	ranges := w.view.Table(s.Table).GetRanges()
	if s.Kind == api.Shard_INDEX {
		ranges = topology.Build(w.view.Table(s.Table), s.Build).GetRanges()
	}
	const middling, excessive = 500, 5000
	r.Bytes, r.Load = middling, new(uint32(middling))
	if r.Index != nil {
		r.Index.Cool = nil
		if t := w.truths[r.Shard]; t.busiest == nil { // There are too few calls for one value to stay the busiest.
			t.busiest = r.Index.Busiest
		} else {
			r.Index.Busiest = t.busiest
		}
	}
	switch {
	case w.healed:
	case w.pretence == tooLarge && 2*len(ranges) <= maxTableShards:
		r.Bytes = excessive
	case w.pretence == tooSmall:
		if r.Bytes, *r.Load = 1, 0; r.Index != nil {
			r.Index.Cool = r.Index.Spreads
		}
	case w.pretence == oneBusyValue && len(r.Index.GetBusiest()) > 0:
		*r.Load, r.Index.BusiestShare = excessive, 0.5
	}
}

// isIndexNode makes the last machines of some schedules index nodes. With five or six machines there are then
// enough of them to hold the indexes alone, and the loss of one has all their shards placed anew.
func (m *machine) isIndexNode() bool { return m.firstIndexNode > 0 && m.number >= m.firstIndexNode }
