package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// A set of request ids' timestamps is kept as a few spans, in order. They may
// cover more than was added, and never less. One highest timestamp would not do:
// a single id from a clock that was far ahead would then cover all that are to come.
const (
	maxSpans = 16
	// Timestamps that are closer than this share a span.
	spanGap = uint64(time.Minute / time.Microsecond)
)

func spansHold(spans []*wire.TimeSpan, micros uint64) bool {
	return slices.ContainsFunc(spans, func(s *wire.TimeSpan) bool { return s.First <= micros && micros <= s.Last })
}

// addSpan returns spans that also cover first to last. It may change those that it is given.
func addSpan(spans []*wire.TimeSpan, first, last uint64) []*wire.TimeSpan {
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
