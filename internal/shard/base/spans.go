package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// A set of request ids' times is kept as a few spans, in order. They may
// cover more than was added, and never less. One latest time would not do:
// a cluster whose clocks were once years ahead would then refuse all the ids that are to come.
const (
	maxSpans = 16
	// Times that are closer than this share a span.
	spanGap = int64(time.Minute / time.Millisecond)
)

// spansHold reports whether one of the spans covers a time.
func spansHold(spans []*wire.TimeSpan, millis int64) bool {
	return slices.ContainsFunc(spans, func(s *wire.TimeSpan) bool { return s.First <= millis && millis <= s.Last })
}

// addSpan returns spans that also cover first to last. It may change those that it is given.
func addSpan(spans []*wire.TimeSpan, first, last int64) []*wire.TimeSpan {
	at := slices.IndexFunc(spans, func(s *wire.TimeSpan) bool { return first <= s.Last+spanGap })
	if at < 0 {
		at = len(spans)
	}
	if at == len(spans) || last+spanGap < spans[at].First {
		spans = slices.Insert(spans, at, &wire.TimeSpan{First: first, Last: last})
	}
	s := spans[at]
	s.First, s.Last = min(s.First, first), max(s.Last, last)
	for at+1 < len(spans) && spans[at+1].First <= s.Last+spanGap {
		s.Last = max(s.Last, spans[at+1].Last)
		spans = slices.Delete(spans, at+1, at+2)
	}
	if len(spans) > maxSpans {
		spans[1].First = spans[0].First
		spans = spans[1:]
	}
	return spans
}

// cloneSpans is needed since addSpan changes spans in place.
func cloneSpans(spans []*wire.TimeSpan) (copies []*wire.TimeSpan) {
	for _, s := range spans {
		copies = append(copies, s.CloneVT())
	}
	return copies
}

// addSpans returns spans that also cover some others.
func addSpans(spans, others []*wire.TimeSpan) []*wire.TimeSpan {
	for _, s := range others {
		spans = addSpan(spans, s.First, s.Last)
	}
	return spans
}
