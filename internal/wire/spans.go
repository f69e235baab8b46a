package wire

import (
	"slices"
	"time"
)

// A set of request ids' timestamps is kept as a few spans, in order. They may
// cover more than was added, and never less. One highest timestamp would not do:
// a single id from a clock that was far ahead would then cover all that are to come.
const (
	maxSpans = 16
	// Timestamps that are closer than this share a span.
	spanGap = uint64(time.Minute / time.Microsecond)
)

// SpansHold reports whether one of the spans covers a timestamp.
func SpansHold(spans []*TimeSpan, micros uint64) bool {
	return slices.ContainsFunc(spans, func(s *TimeSpan) bool { return s.First <= micros && micros <= s.Last })
}

// AddSpan returns spans that also cover first to last. It may change those that it is given.
func AddSpan(spans []*TimeSpan, first, last uint64) []*TimeSpan {
	at := slices.IndexFunc(spans, func(s *TimeSpan) bool { return first <= s.Last+spanGap })
	if at < 0 {
		at = len(spans)
	}
	if at == len(spans) || last+spanGap < spans[at].First {
		spans = slices.Insert(spans, at, &TimeSpan{First: first, Last: last})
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
