package idtime

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const (
	maxSpans = 16
	// Times that are closer than this share a span.
	spanGap = int64(time.Minute / time.Millisecond)
)

// Spans is a set of request ids' times, as a few spans in order. They may cover more than was added, and never less.
// One latest time would not do: after one id from years ahead, it would cover all the ids that right clocks are to draw.
type Spans []*api.TimeSpan

// Hold reports whether a time is in the set.
func (spans Spans) Hold(millis int64) bool { return spans.at(millis) != nil }

func (spans Spans) at(millis int64) *api.TimeSpan {
	for _, s := range spans {
		if s.First <= millis && millis <= s.Last {
			return s
		}
	}
	return nil
}

// Add returns a set that also has first to last. It may change the one that it is given.
func (spans Spans) Add(first, last int64) Spans {
	at := slices.IndexFunc(spans, func(s *api.TimeSpan) bool { return first <= s.Last+spanGap })
	if at < 0 {
		at = len(spans)
	}
	if at == len(spans) || last+spanGap < spans[at].First {
		spans = slices.Insert(spans, at, &api.TimeSpan{First: first, Last: last})
	}
	s := spans[at]
	s.First, s.Last = min(s.First, first), max(s.Last, last)
	for at+1 < len(spans) && spans[at+1].First <= s.Last+spanGap {
		spans = spans.join(at)
	}
	if len(spans) <= maxSpans {
		return spans
	}
	// The narrowest gap goes. The oldest may be the one that has the present, if clocks were once ahead.
	gap := func(at int) uint64 { return uint64(spans[at+1].First - spans[at].Last) }
	narrowest := 0
	for at := range len(spans) - 1 {
		if gap(at) < gap(narrowest) {
			narrowest = at
		}
	}
	return spans.join(narrowest)
}

// After returns a new set that has only the times after one.
func (spans Spans) After(millis int64) (later Spans) {
	for _, s := range spans {
		if s.Last > millis {
			later = append(later, &api.TimeSpan{First: max(s.First, millis+1), Last: s.Last})
		}
	}
	return later
}

// join makes one span of two neighbours.
func (spans Spans) join(at int) Spans {
	spans[at].Last = max(spans[at].Last, spans[at+1].Last)
	return slices.Delete(spans, at+1, at+2)
}

// Union returns a new set that has all the times of some others.
func Union(sets ...Spans) (all Spans) {
	for _, set := range sets {
		for _, s := range set {
			all = all.Add(s.First, s.Last)
		}
	}
	return all
}
