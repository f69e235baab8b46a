package captured

import (
	"sort"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// PastsAt returns the digests of some hashes' pasts (changefeed/past.go), at times that the shard has reached.
func PastsAt(m changefeed.Modulus, s *wire.Captured, span *api.HashSpan, timesUs []int64) (pasts []uint64) {
	byFirst := map[int]uint64{}
	for _, timeUs := range timesUs {
		first := sort.Search(len(s.Ended), func(i int) bool { return s.Ended[i].EndUs >= timeUs })
		if _, known := byFirst[first]; !known {
			byFirst[first] = pastOf(m, span, s.Ended[first:], s.Timeline)
		}
		pasts = append(pasts, byFirst[first])
	}
	return pasts
}

// pastOf gives each hash the first of the ended timelines that it has had, or else the present one.
func pastOf(m changefeed.Modulus, span *api.HashSpan, ended []*wire.EndedTimeline, present uint64) uint64 {
	for i, t := range ended {
		part := Overlap(t.Span, span)
		if part == nil {
			continue
		}
		past := m.PastOf(part, t.Id)
		if span.First < part.First {
			past = m.Join(past, pastOf(m, &api.HashSpan{First: span.First, Last: part.First - 1}, ended[i+1:], present))
		}
		if part.Last < span.Last {
			past = m.Join(past, pastOf(m, &api.HashSpan{First: part.Last + 1, Last: span.Last}, ended[i+1:], present))
		}
		return past
	}
	return m.PastOf(span, present)
}
