package ingest

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Pages of a busy value read its head, which is its last entries, and most of the entries that leave lie far below that.
// So the leader answers a warning with a floor: from then on it trusts none of that source's entries of the value below
// it, and the source need not warn of those. A floor is thus a mark on a range, and lasts as a mark does (marks.go).
//
// Rows below a floor are checked on read. If that comes to cost more than the warnings did, the leader retracts all its
// floors by taking a new id. A source forgets them when it hears of that, and grants a lease only once the writes that relied
// on them are decided. model/floor.pml checks this, and journal/indexes/floors.md has the measurements.

const (
	// defaultHeadRows leaves a page of a hundred rows some to spare, and is within what the top-N cache keeps.
	defaultHeadRows = 120
	// Each source keeps a shard's floors, so their number and size are bounded.
	maxFloors, maxFloorBytes = 16, 128
	// A shard that has had fewer mutations in about a second gives no new floor. It would save little, and a
	// row below a floor cannot be shown while its source is stalled.
	minMutationsForFloors = 100
	// Floors are retracted once the rows read below them are more than one for so many mutations, and some to spare.
	mutationsPerDeepRow, spareDeepRows = 8, 200
	// After that there are none for a while, which grows each time.
	firstFloorPause, maxFloorPause = 10 * time.Second, 10 * time.Minute
	// They are also retracted so often while there is no room for more, since other values may be the busy ones by then.
	fullFloorsTime = 5 * time.Minute
)

type floors struct {
	// given has each value's highest. It is emptied once they are retracted, and no source relies on them.
	given     []*wire.EntryFloor
	retracted bool
	// deepRows counts the rows read below them, and decays as traffic does.
	deepRows float64
	// None is given before resumeAt. The first of those given was at givenAt.
	resumeAt, pause, givenAt time.Duration
}

// floorFor returns the floor that answers a source's warning about a key, or nil. It must be called after that warning's barrier.
func (in *Ingester) floorFor(from api.ShardID, key []byte) *wire.EntryFloor {
	fl, s := &in.floors, in.sourceAt(from)
	if s == nil || !in.givesFloors() {
		return nil
	}
	at := slices.IndexFunc(fl.given, func(f *wire.EntryFloor) bool { return bytes.HasPrefix(key, f.Value()) })
	if at < 0 && len(fl.given) >= maxFloors {
		return nil
	}
	value := in.state.Schema.ValueOf(key)
	lowest := in.cache.FromEnd(value, in.headRows())
	if lowest == nil || len(lowest) > maxFloorBytes {
		return nil
	}
	if len(fl.given) == 0 {
		fl.givenAt = in.term.Now()
	}
	if at < 0 {
		at, fl.given = len(fl.given), append(fl.given, nil)
	}
	if bytes.Compare(lowest, fl.given[at].GetKey()) > 0 {
		fl.given[at] = &wire.EntryFloor{Key: bytes.Clone(lowest), SortAt: uint32(len(value))}
	}
	s.hasFloors = true
	return fl.given[at]
}

// givesFloors leaves out the indexes whose usual queries would have to catch up with every source that has one (Settle).
func (in *Ingester) givesFloors() bool {
	busy := in.traffic.mutations >= minMutationsForFloors || in.options.HeadRows > 0
	return busy && !in.floors.retracted && in.queue.tickedAt >= in.floors.resumeAt &&
		!in.state.Unique() && !in.state.Schema.KeepsTotals() && version.Has(in.term.View().Format, version.EntryFloors)
}

func (in *Ingester) headRows() int {
	if in.options.HeadRows > 0 {
		return in.options.HeadRows
	}
	return defaultHeadRows
}

// KeepHead is told of a value that is much written. It can have a floor only while its head is in memory, read or not.
// A build's chunks pass by the cache, so no head is kept before the build has ended.
func (in *Ingester) KeepHead(value []byte) {
	if in.state.Validated() && in.givesFloors() && in.usesLeases() {
		in.cache.KeepEnd(value, in.headRows())
	}
}

// within appends the floors that some key in [lo, hi) is below.
func (fl *floors) within(found []*wire.EntryFloor, lo, hi []byte) []*wire.EntryFloor {
	for _, f := range fl.given {
		if bytes.Compare(lo, f.Key) < 0 && (hi == nil || bytes.Compare(f.Value(), hi) < 0) {
			found = append(found, f)
		}
	}
	return found
}

// mayLeaveUnwarned reports whether an entry is below one of some floors, and its source may know that.
func (in *Ingester) mayLeaveUnwarned(e state.Entry, among []*wire.EntryFloor) bool {
	for _, f := range among {
		if f.Covers(e.Key) && in.sources[in.state.SourceOf(e.RecordKey())].hasFloors {
			return true
		}
	}
	return false
}

// IsBelowFloor reports whether a scan would distrust an entry for a floor.
func (in *Ingester) IsBelowFloor(e state.Entry) bool {
	return in.mayLeaveUnwarned(e, in.floors.within(nil, e.Key, append(slices.Clip(e.Key), 0)))
}

func (in *Ingester) tickFloors(now time.Duration) {
	fl := &in.floors
	fl.deepRows *= trafficDecay
	switch {
	case len(fl.given) == 0:
	case fl.retracted:
		if !slices.ContainsFunc(in.sources, func(s *source) bool { return s.hasFloors }) {
			fl.given, fl.retracted, fl.deepRows = nil, false, 0
		}
	case fl.deepRows > in.traffic.mutations/mutationsPerDeepRow+float64(spareDeepRows*in.headRows()/defaultHeadRows):
		fl.pause = min(max(patienceGrowth*fl.pause, firstFloorPause), maxFloorPause)
		fl.resumeAt = now + fl.pause
		in.retractFloors()
	case len(fl.given) == maxFloors && now-fl.givenAt >= fullFloorsTime, in.traffic.mutations < 1 && in.options.HeadRows == 0:
		in.retractFloors()
	}
}

// retractFloors leaves it to the next refreshes to tell the sources.
func (in *Ingester) retractFloors() {
	in.id, in.floors.retracted = newLeaderID(in.term), true
	in.stirAll()
}

// noteLeaseFor takes the id that was in a fetch whose answer has brought a lease.
func (in *Ingester) noteLeaseFor(s *source, id api.LeaderID) {
	if in.floors.retracted && id == in.id {
		s.hasFloors = false
	}
}
