package changefeed

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// After a merge a reader has several parts on one shard. If they read on apart, each would go through all the rows, and
// the changes of one transaction would come in different pages. So they meet: none reads beyond the latest of their
// times until all have got there, and they are then joined.

// followShards divides the parts that have come to lie on several shards, and joins those on one that have come equally
// far.
func (r *Reader) followShards(table *api.Table) {
	parts := make([]*part, 0, len(r.parts))
	for _, p := range r.parts {
		_, whole := schema.SpanShard(table, Span(p.at))
		switch last := len(parts) - 1; {
		case p.busy():
			parts = append(parts, p)
		case !whole:
			for _, at := range Divide(table, p.at) {
				parts = append(parts, &part{at: at, throughUs: p.throughUs})
			}
		case last >= 0 && !parts[last].busy() && together(table, parts[last].at.First, p.at.Last):
			if at := join(parts[last].at, p.at); at != nil {
				parts[last] = &part{at: at, throughUs: at.TimeUs, starting: p.starting && parts[last].starting}
			} else {
				parts = append(parts, p)
			}
		default:
			parts = append(parts, p)
		}
	}
	r.parts = parts
}

func (p *part) busy() bool { return p.asking || p.held != nil }

// join returns nil unless two neighbours have come equally far. The result relies on all the changes that either did.
func join(a, b *api.FeedPosition) *api.FeedPosition {
	a, b = a.CloneVT(), b.CloneVT()
	a.Last, a.SkippedUs = b.Last, max(a.SkippedUs, b.SkippedUs)
	if b.SkippedUs = a.SkippedUs; !Alike(a, b) {
		return nil
	}
	return a
}

// together reports whether one shard has all the hashes from first to last.
func together(table *api.Table, first, last uint64) bool {
	_, whole := schema.SpanShard(table, &api.HashSpan{First: first, Last: last})
	return whole
}

// runLength returns how many of the first parts lie on one shard.
func runLength(table *api.Table, parts []*part) int {
	n := 1
	for table != nil && n < len(parts) && together(table, parts[0].at.First, parts[n].at.Last) {
		n++
	}
	return n
}

// meetingTime returns where the n parts from some index on are to meet, or 0. A reader that names a time, as a backup
// and a stream do, has all its parts meet there.
func (r *Reader) meetingTime(table *api.Table, first, n int) (meetAt int64) {
	if table == nil || r.req.Backup != nil || r.untilUs() != 0 {
		return 0
	}
	run := r.parts[first : first+n]
	from, to := run[0].at.First, run[n-1].at.Last
	// A neighbour that lies on several shards is divided only once its call has ended.
	awaited := first > 0 && together(table, from-1, to) || first+n < len(r.parts) && together(table, from, to+1)
	if n == 1 && !awaited {
		return 0
	}
	for _, p := range run {
		meetAt = max(meetAt, p.at.TimeUs, p.at.Next.GetTimeUs())
	}
	// If all have met and are still apart, an election has come between their answers, and they name two timelines.
	if !awaited && !slices.ContainsFunc(run, func(p *part) bool { return !p.met || p.at.TimeUs != meetAt }) {
		for _, p := range run {
			p.met = false
		}
	}
	return meetAt
}
