package idtime

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// The tries of a stamped write each have a time of their own, so one is refused if any stamp near its own has been
// forgotten. Ordinary ids must not count for that: they may be minutes ahead, and no stamp can be drawn again to get
// round them. So a set of times holds stamps apart from the others, as negative numbers. Whatever hands on the one kind,
// as a split or a drop does, thus hands on the other too.

// stampOffset is twice the greatest time that an id can have, so that no span ever joins the two kinds.
const stampOffset = 1 << 49

// OfStamp returns the number by which a set holds a stamp's time.
func OfStamp(millis int64) int64 { return millis - stampOffset }

// LastOf returns the last time of a span of either kind.
func LastOf(s *api.TimeSpan) int64 {
	if s.Last < 0 {
		return s.Last + stampOffset
	}
	return s.Last
}

// HoldStampNear reports whether the set has a stamp that is within some time of another.
func (spans Spans) HoldStampNear(millis int64, within time.Duration) bool {
	first, last := OfStamp(millis)-within.Milliseconds(), OfStamp(millis)+within.Milliseconds()
	return slices.ContainsFunc(spans, func(s *api.TimeSpan) bool { return s.First <= last && first <= s.Last })
}

// LastStampBy returns the latest stamp that a right clock has given any try by some time. SDKs sign in whole seconds,
// so the tries of one second cannot be told apart.
func LastStampBy(now time.Time) int64 { return now.Truncate(time.Second).UnixMilli() + 999 }

// maxDropLead is how far ahead of the present a table's drop can seem to be. Beyond that, clocks were wrong at the time.
// It then says nothing of the stamps of right clocks, and would keep the next table from taking any.
const maxDropLead = 30 * time.Second

// Predates reports whether a stamp is from before the drop of the last table that had this table's name.
func Predates(millis int64, table *api.Table, now time.Time) bool {
	freed := table.GetNameFreedMs()
	return freed != 0 && millis <= freed && freed <= now.Add(maxDropLead).UnixMilli()
}
