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
