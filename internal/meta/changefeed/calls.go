package changefeed

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const (
	// AnswerBytes is about the most that a shard sends at a time, unless the changes of one commit time are larger.
	AnswerBytes = 256 << 10
	// WatchWait is how long a shard holds a call when it has nothing, and how often a watch then passes on its cursor.
	WatchWait = 2 * time.Second
	// A shard is not asked again so soon after it had no more. That bounds the calls to a busy one, and is most of a
	// change's delay.
	watchPace = 30 * time.Millisecond
	// A shard has a part for each of its parents, or as many as a forged cursor likes. So many of them ask at a time.
	maxCallsPerShard = 8
)

// Call is a request for the shard that has the hashes of its position. It ends by Answer, Fail or Withdraw.
type Call struct {
	Request *api.ShardChangesRequest
	// Pause is how long the driver waits before it sends the request.
	Pause time.Duration
	part  *part
}

// Calls returns the calls to make now. The parts that may have more share the room that is left in the page.
func (r *Reader) Calls(view *topology.View, now time.Time) (calls []*Call) {
	table := view.Table(r.table)
	if table != nil {
		r.followShards(table)
	}
	behind := 0
	for _, p := range r.parts {
		if !p.current {
			behind++
		}
	}
	for rest := r.parts; len(rest) > 0; {
		run := rest[:runLength(table, rest)]
		rest = rest[len(run):]
		meetAt := int64(0)
		if r.page.watching && r.req.Backup == nil && r.untilUs() == 0 {
			meetAt = meetingTime(run)
		}
		room := maxCallsPerShard
		for _, p := range run {
			if p.asking {
				room--
			}
		}
		for _, p := range byNeed(run) {
			if room <= 0 {
				break
			}
			if ask := r.requestOf(p, behind, meetAt); ask != nil {
				room--
				calls = append(calls, &Call{Request: ask, Pause: max(p.nextAt.Sub(now), 0), part: p})
			}
		}
	}
	calls = r.makeRoomForLarge(calls)
	for _, c := range calls {
		c.part.asking, c.part.nextAt = true, now.Add(c.Pause+watchPace)
		c.part.meeting = c.Request.UntilUs != r.untilUs()
	}
	return calls
}

func (r *Reader) untilUs() int64 { return cmp.Or(r.req.Backup.GetUntilUs(), r.req.UntilUs) }

// byNeed orders the parts of one shard, if they cannot all ask at once. First come those that a page waits to hear of,
// then those that have more, and among either those that are furthest behind.
func byNeed(run []*part) []*part {
	if len(run) <= maxCallsPerShard {
		return run
	}
	class := func(p *part) int {
		switch {
		case !p.heard:
			return 0
		case !p.current:
			return 1
		}
		return 2
	}
	return slices.SortedStableFunc(slices.Values(run), func(a, b *part) int {
		return cmp.Or(class(a)-class(b), cmp.Compare(a.at.TimeUs, b.at.TimeUs))
	})
}

// requestOf returns nil if the part has nothing to ask.
func (r *Reader) requestOf(p *part, sharers int, meetAt int64) *api.ShardChangesRequest {
	if p.asking || p.held != nil || p.current && (!r.page.watching || p.at.TimeUs == meetAt) {
		return nil
	}
	ask := &api.ShardChangesRequest{
		From: p.at, Start: r.req.Start, Backup: r.req.Backup != nil, UntilUs: r.untilUs(), PastsAtUs: r.req.PastsAtUs,
		LongPasts: r.req.LongPasts, IgnoresUnchanged: r.req.IgnoresUnchanged,
	}
	switch {
	case p.at.TimeUs < meetAt:
		ask.UntilUs, sharers = meetAt, len(r.parts)
	case p.current:
		ask.WaitMs, sharers = uint32(WatchWait.Milliseconds()), len(r.parts)
	}
	ask.Limit, ask.MaxBytes = uint32(max(r.page.rows/sharers, 1)), uint32(min(max(r.page.bytes/sharers, 1),
		AnswerBytes))
	return ask
}

// makeRoomForLarge lets the parts whose next changes are larger than their share take turns, those that are furthest
// behind first. Otherwise a reader of many shards could hold a large change from each.
func (r *Reader) makeRoomForLarge(calls []*Call) []*Call {
	granted := 0
	for _, p := range r.parts {
		granted += p.extraBytes
	}
	slices.SortStableFunc(calls, func(a, b *Call) int { return cmp.Compare(a.part.at.TimeUs, b.part.at.TimeUs) })
	made := calls[:0]
	for _, c := range calls {
		if extra := c.part.nextBytes - int(c.Request.MaxBytes); extra > 0 {
			if granted > 0 && granted+extra > pageBytes && !c.part.leads {
				continue
			}
			granted, c.part.extraBytes, c.Request.MaxBytes = granted+extra, extra, uint32(c.part.nextBytes)
		}
		made = append(made, c)
	}
	return made
}

// followShards divides the parts that have come to lie on several shards, and joins those on one that have come equally
// far.
func (r *Reader) followShards(table *api.Table) {
	parts := make([]*part, 0, len(r.parts))
	for _, p := range r.parts {
		_, whole := schema.SpanShard(table, Span(p.at))
		switch last := len(parts) - 1; {
		case p.asking || p.held != nil:
			parts = append(parts, p)
		case !whole:
			for _, at := range Divide(table, p.at) {
				parts = append(parts, &part{at: at, throughUs: p.throughUs})
			}
		case last >= 0 && !parts[last].asking && parts[last].held == nil && Alike(parts[last].at, p.at) &&
			together(table, parts[last], p):
			joined := p.at.CloneVT()
			joined.First = parts[last].at.First
			parts[last] = &part{at: joined, throughUs: joined.TimeUs}
		default:
			parts = append(parts, p)
		}
	}
	r.parts = parts
}

func together(table *api.Table, first, last *part) bool {
	_, whole := schema.SpanShard(table, &api.HashSpan{First: first.at.First, Last: last.at.Last})
	return whole
}

// runLength returns how many of the first parts lie on one shard.
func runLength(table *api.Table, parts []*part) int {
	n := 1
	for table != nil && n < len(parts) && together(table, parts[0], parts[n]) {
		n++
	}
	return n
}

// meetingTime returns where the parts of a merged shard wait for each other, so that they can be joined, or 0. Apart,
// each reads all its rows.
func meetingTime(run []*part) int64 {
	first, last := run[0].at.TimeUs, run[0].at.TimeUs
	for _, p := range run {
		if p.at.Snapshot != nil || p.at.TimeUs == 0 {
			return 0
		}
		first, last = min(first, p.at.TimeUs), max(last, p.at.TimeUs)
	}
	if first == last {
		return 0
	}
	return last
}
