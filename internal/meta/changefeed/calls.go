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
	// shardWait is how long a shard holds a call when it has nothing.
	shardWait = 2 * time.Second
	// WatchWait is how often a watch without changes passes on its cursor. Every shard that serves has answered by then.
	WatchWait = shardWait + time.Second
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
	// Shard, unless 0, is the only one that may be asked. If another has the hashes by then, the call is withdrawn, since
	// that one may have those of other parts too (meeting.go).
	Shard api.ShardID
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
	for first := 0; first < len(r.parts); {
		run := r.parts[first:][:runLength(table, r.parts[first:])]
		meetAt, shard := r.meetingTime(table, first, len(run)), api.ShardID(0)
		if first += len(run); table != nil {
			shard, _ = schema.SpanShard(table, Span(run[0].at))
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
				calls = append(calls, &Call{Request: ask, Pause: max(p.nextAt.Sub(now), 0), Shard: shard, part: p})
			}
		}
	}
	calls = r.makeRoomForLarge(calls)
	for _, c := range calls {
		p := c.part
		p.asking, p.nextAt, p.currentUntil = true, now.Add(c.Pause+watchPace), now.Add(WatchWait)
		if p.met, p.meetAt = false, 0; c.Request.UntilUs != r.untilUs() {
			p.current, p.meetAt = false, c.Request.UntilUs
		}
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
	if p.asking || p.held != nil || p.current && !r.page.watching && meetAt == 0 || p.met && p.at.TimeUs == meetAt {
		return nil
	}
	ask := &api.ShardChangesRequest{
		From: p.at, Start: r.req.Start, Backup: r.req.Backup != nil, UntilUs: r.untilUs(), PastsAtUs: r.req.PastsAtUs,
		LongPasts: r.req.LongPasts, IgnoresUnchanged: r.req.IgnoresUnchanged,
	}
	switch {
	case p.at.TimeUs == 0 || p.at.Snapshot != nil:
	case meetAt != 0:
		if ask.UntilUs = meetAt; p.current {
			sharers = len(r.parts)
		}
	case p.current:
		ask.WaitMs, sharers = uint32(shardWait.Milliseconds()), len(r.parts)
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
