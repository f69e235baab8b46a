package captured

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The parents of a merge have each had their own past: one has deleted more changes than another, or has had its feed
// switched off, or has been rolled back. So their child keeps each one's floor and timelines with that one's hashes, and
// takes just the positions that its parents would have taken.

// maxLowerFloors bounds what the state holds. The hashes of any further ones get the shard's own floor.
const maxLowerFloors = 256

// Overlap returns the hashes that two spans share, or nil. The first may be nil, which stands for all hashes.
func Overlap(a, b *api.HashSpan) *api.HashSpan {
	a = cmp.Or(a, b)
	if first, last := max(a.First, b.First), min(a.Last, b.Last); first <= last {
		return &api.HashSpan{First: first, Last: last}
	}
	return nil
}

// cover reports whether some parts of a span make up all of it. It sorts them.
func cover(parts []*api.HashSpan, whole *api.HashSpan) bool {
	slices.SortFunc(parts, func(a, b *api.HashSpan) int { return cmp.Compare(a.First, b.First) })
	next := whole.First
	for _, part := range parts {
		if part.First > next || part.Last == whole.Last {
			return part.First <= next
		}
		next = max(next, part.Last+1)
	}
	return false
}

// FloorOf returns the time after which a shard has all the changes of some hashes.
func FloorOf(s *wire.Captured, span *api.HashSpan) (floorUs int64) {
	var parts []*api.HashSpan
	for _, f := range s.LowerFloors {
		if part := Overlap(f.Span, span); part != nil {
			parts, floorUs = append(parts, part), max(floorUs, f.TimeUs)
		}
	}
	if !cover(parts, span) {
		return s.FloorUs
	}
	return floorUs
}

// LowestFloor returns the time up to which no reader can reach any change.
func LowestFloor(s *wire.Captured) int64 {
	floorUs := s.FloorUs
	for _, f := range s.LowerFloors {
		floorUs = min(floorUs, f.TimeUs)
	}
	return floorUs
}

// OldestPosition returns the earliest time from which any reader can go on. That lies below the floors if the last
// changes to be dropped changed nothing, since a stream does not want those.
func OldestPosition(s *wire.Captured) int64 {
	oldestUs := min(LowestFloor(s), Trimmed(s).TimeUs)
	for _, f := range s.LowerFloors {
		oldestUs = min(oldestUs, trimmedBelow(f).TimeUs)
	}
	return oldestUs
}

// Trimmed returns a rank after which a shard has deleted no change, but for those that changed nothing.
func Trimmed(s *wire.Captured) *api.ChangeRank {
	return cmp.Or(s.GetTrimmed(), changefeed.LastRankAt(s.GetFloorUs()))
}

// TrimmedOf is Trimmed for some hashes.
func TrimmedOf(s *wire.Captured, span *api.HashSpan) (trimmed *api.ChangeRank) {
	for _, f := range FloorsOf(s, span) {
		trimmed = changefeed.Higher(trimmed, f.Trimmed)
	}
	return trimmed
}

func trimmedBelow(f *wire.Floor) *api.ChangeRank {
	return cmp.Or(f.Trimmed, changefeed.LastRankAt(f.TimeUs))
}

// InPastOf reports whether each of some hashes has had a timeline of some kind.
func InPastOf(span *api.HashSpan, ended []*wire.EndedTimeline, such func(*wire.EndedTimeline) bool) bool {
	var parts []*api.HashSpan
	for _, t := range ended {
		if !such(t) {
			continue
		}
		if part := Overlap(t.Span, span); part != nil {
			parts = append(parts, part)
		}
	}
	return cover(parts, span)
}

// Narrow makes a copy of a parent's state speak only of the hashes that a child gets from it.
// Its lower floors then cover all of those.
func Narrow(s *wire.Captured, to *api.HashSpan) {
	s.Ended = slices.DeleteFunc(s.Ended, func(t *wire.EndedTimeline) bool { return Overlap(t.Span, to) == nil })
	for _, t := range s.Ended {
		t.Span = Overlap(t.Span, to)
	}
	s.LowerFloors = FloorsOf(s, to)
}

// FloorsOf returns floors that cover just some hashes, in their order.
func FloorsOf(s *wire.Captured, to *api.HashSpan) (floors []*wire.Floor) {
	next := to.First
	add := func(last uint64, timeUs int64, trimmed *api.ChangeRank) {
		floors = append(floors, &wire.Floor{Span: &api.HashSpan{First: next, Last: last}, TimeUs: timeUs, Trimmed: trimmed})
		next = last + 1
	}
	for _, f := range s.LowerFloors {
		part := Overlap(f.Span, to)
		if part == nil {
			continue
		}
		if part.First > next {
			add(part.First-1, s.FloorUs, Trimmed(s))
		}
		if add(part.Last, f.TimeUs, trimmedBelow(f)); part.Last == to.Last {
			return floors
		}
	}
	add(to.Last, s.FloorUs, Trimmed(s))
	return floors
}

// Divided returns copies of the lower floors of a shard that has some hashes, cut at the bounds of so many segments.
// What is trimmed of a busy segment then says nothing of a quiet one, whose reader has missed nothing.
func Divided(s *wire.Captured, own *api.HashSpan, segments uint32) (floors []*wire.Floor) {
	for i := range segments {
		if part := Overlap(own, schema.Segment(i, segments)); part != nil {
			floors = append(floors, FloorsOf(s, part)...)
		}
	}
	if len(floors) > 1 && len(floors) <= maxLowerFloors {
		return floors
	}
	floors = nil
	for _, f := range s.LowerFloors {
		floors = append(floors, f.CloneVT())
	}
	return floors
}

// Tidy takes the floors and the timelines of all of a child's parents, in the order of those. It joins what they
// have in common, and leaves out what says nothing.
func Tidy(s *wire.Captured) {
	// Floors that are equal now stay apart, since only the busier hashes' may rise.
	s.LowerFloors = s.LowerFloors[:min(len(s.LowerFloors), maxLowerFloors)]
	if len(s.LowerFloors) == 1 && s.LowerFloors[0].TimeUs == s.FloorUs {
		s.LowerFloors = nil
	}
	slices.SortStableFunc(s.Ended, func(a, b *wire.EndedTimeline) int {
		// Of a hash's timelines that ended at one time, PastsAt needs to know the first. All have spans, or none has.
		if a.Span != nil {
			return cmp.Compare(a.EndUs, b.EndUs)
		}
		return cmp.Or(cmp.Compare(a.EndUs, b.EndUs), cmp.Compare(a.Id, b.Id))
	})
	var joined []*wire.EndedTimeline
	for _, t := range slices.CompactFunc(s.Ended, (*wire.EndedTimeline).EqualVT) {
		if n := len(joined); n > 0 && continues(joined[n-1], t) {
			joined[n-1].Span.Last = t.Span.Last
		} else {
			joined = append(joined, t)
		}
	}
	s.Ended = joined
}

// continues reports whether a timeline is the same as another, but for the next hashes.
func continues(a, b *wire.EndedTimeline) bool {
	return a.Span != nil && b.Span != nil && a.Span.Last+1 == b.Span.First &&
		a.Id == b.Id && a.EndUs == b.EndUs && a.Bare == b.Bare
}
