package catalog

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A write must take effect once, even if its table is dropped and created again
// between two tries. So the catalog keeps a digest of each dropped table's request
// ids, and hands it to the next table of that name in its first definition.

const (
	// maxDrops is how many of the latest drops have their digests kept.
	maxDrops = 1 << 12
	// promisedRetention is how long a shard that can no longer say so must be taken to have kept its results.
	promisedRetention = 10 * time.Minute
)

// keepDropped stores a digest in a ring, in the place of the oldest.
func (m *machine) keepDropped(d *wire.DroppedTable) {
	slot := key(droppedKey, d.Number%maxDrops)
	if oldest := decode[wire.DroppedTable](m.space.Get(slot)); m.dropped[oldest.Name] == oldest.Number {
		delete(m.dropped, oldest.Name)
	}
	if earlier, ok := m.dropped[d.Name]; ok {
		m.space.Delete(key(droppedKey, earlier%maxDrops))
	}
	m.space.Set(slot, wire.Encode(d))
	m.dropped[d.Name] = d.Number
}

// usedIDs returns the digest for a name, or nil.
func (m *machine) usedIDs(name string) *wire.UsedIds {
	number, ok := m.dropped[name]
	if !ok {
		return nil
	}
	return decode[wire.DroppedTable](m.space.Get(key(droppedKey, number%maxDrops))).UsedIds
}

// inheritance returns what a new table must know of the dropped ones that had its name.
func (l *leader) inheritance(name string) []byte {
	used := l.machine.usedIDs(name)
	if used == nil {
		return nil
	}
	if l.term.Now()-l.lastDropAt > time.Duration(used.UnlistedFor) {
		used.UnlistedFor = 0
	}
	return wire.Encode(used)
}

// bequeath logs the digests that a table's shards have reported with their fences, and those of the tables before it.
func (l *leader) bequeath(e *edit, t *api.Table) {
	used := wire.NewUsedIds()
	for _, r := range l.roll.heard.reports(l.ahead, t.Ranges) {
		reported := r.GetBase().GetUsedIds()
		if reported == nil { // The shard was given up, and may have decided anything until now.
			until := []*wire.TimeSpan{{Last: uint64(l.term.Wall().UnixMicro())}}
			reported = &wire.UsedIds{Decided: &wire.IdSet{Spans: until}, UnlistedFor: int64(promisedRetention)}
		}
		used.UnlistedFor = max(used.UnlistedFor, reported.UnlistedFor)
		if !addIDs(used.Decided, reported.Decided) {
			used.UnlistedFor = max(used.UnlistedFor, int64(promisedRetention))
		}
		addIDs(used.Retried, reported.Retried)
	}
	earlier := l.machine.usedIDs(t.Name)
	fitted := addIDs(used.Decided, earlier.GetDecided())
	if !fitted && l.term.Now()-l.lastDropAt <= promisedRetention {
		used.UnlistedFor = max(used.UnlistedFor, int64(promisedRetention))
	}
	addIDs(used.Retried, earlier.GetRetried())

	e.last.Drop++
	e.dropped = &wire.DroppedTable{Number: e.last.Drop, Name: t.Name, UsedIds: used}
	l.lastDropAt = l.term.Now()
}

// addIDs adds one set to another, and reports whether there was room for all of its hashes.
// There is always room for timestamps: the oldest are joined into spans.
func addIDs(to, from *wire.IdSet) bool {
	to.AddSpans(from.GetSpans(), math.MaxUint64)
	to.Timestamps = append(to.Timestamps, from.GetTimestamps()...)
	if len(to.Timestamps) > wire.MaxListedIDs {
		slices.SortFunc(to.Timestamps, func(a, b uint64) int { return cmp.Compare(b, a) })
		for _, micros := range to.Timestamps[wire.MaxListedIDs:] {
			to.Spans = wire.AddSpan(to.Spans, micros, micros)
		}
		to.Timestamps = to.Timestamps[:wire.MaxListedIDs]
	}
	hashes := from.GetHashes()
	fitting := min(len(hashes), wire.MaxListedIDs-len(to.Hashes))
	to.Hashes = append(to.Hashes, hashes[:fitting]...)
	return fitting == len(hashes)
}
