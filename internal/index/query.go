package index

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/token"
	"github.com/ledgerline/ledgerline/internal/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A new leader holds queries for at most this long, until its sources have
// answered. Until then it would check every row, and could not tell its lag.
const firstAnswersWait = 30 * time.Millisecond

// plan is a checked query, with the positions that its tokens name in this table.
type plan struct {
	*schema.Plan
	positions []token.Position
}

func (m *machine) plan(view *topology.View, q *api.QueryRequest) (plan, *api.Error) {
	checked, err := m.schema.Plan(q)
	if err != nil {
		return plan{}, shard.AsError(err)
	}
	p := plan{Plan: checked}
	for _, text := range q.Tokens {
		t, err := token.Parse(text)
		if err != nil {
			return plan{}, shard.AsError(err)
		}
		if t.Cluster != view.Cluster {
			return plan{}, api.Errorf(api.Error_INVALID, "a token is from another cluster")
		}
		for _, at := range t.Positions {
			if at.Table != m.table.Id {
				continue
			}
			if _, ok := m.sources[at.Shard]; !ok {
				return plan{}, api.Errorf(api.Error_INVALID, "a token names a shard that table %q does not have", m.table.Name)
			}
			p.positions = append(p.positions, at)
		}
	}
	// Only each source's highest counts, so no query makes more waiters than there are sources.
	slices.SortFunc(p.positions, func(a, b token.Position) int { return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(b.LSN, a.LSN)) })
	p.positions = slices.CompactFunc(p.positions, func(a, b token.Position) bool { return a.Shard == b.Shard })
	return p, nil
}

// query serves a client at a value's first bucket, or that bucket at another.
func (l *leader) query(req *shard.Request, q *api.QueryRequest, first bool) {
	view := l.term.View()
	if err := l.refusal(view); err != nil {
		if err.Code == api.Error_INDEX_NOT_READY && view.Version < req.CatalogVersion && !req.Answered() {
			// The caller has heard that the index is ready, and this node soon will.
			req.Late = func() *api.Error { return err }
			l.term.After(refetchPause, func() { l.query(req, q, first) })
		} else {
			req.Fail(err)
		}
		return
	}
	p, err := l.plan(view, q)
	switch {
	case err != nil:
		req.Fail(err)
	case first && !l.isFirstBucket(p.Value):
		req.Fail(api.Errorf(api.Error_INVALID, "the value does not belong to shard %d", l.id))
	case l.unique():
		l.lookUp(req, p.Plan) // Always current, so it need not wait for tokens.
	case l.term.Now()-l.indexer.startedAt < firstAnswersWait && l.indexer.lag() == unknownLag:
		l.term.After(time.Millisecond, func() { l.query(req, q, first) })
	default:
		reply := l.onceConfirmed(req)
		l.whenReached(req, p, func() {
			if first {
				l.mergeBuckets(req, q, p, func(whole page) { reply(whole.asAnswer(p.Plan)) })
			} else {
				l.readPage(req, p, func(part page) { reply(part.asBucket()) })
			}
		})
	}
}

// onceConfirmed starts a confirmation, and returns a way to reply that waits for it.
//
// So a page is read, and its rows are checked, while the round is under way.
// That is sound because a mark or a spread counts for its writer only once this
// leader has applied it. If the round succeeds, no other leader had applied any
// when the query came, so the state that was read lacked none.
func (l *leader) onceConfirmed(req *shard.Request) func(*wire.Reply) {
	var held *wire.Reply
	confirmed := false
	l.term.Confirm(func() {
		if confirmed = true; held != nil {
			req.Reply(held)
		}
	})
	return func(reply *wire.Reply) {
		if held = reply; confirmed {
			req.Reply(reply)
		}
	}
}

// whenReached calls done once the entries reflect the tokens.
func (l *leader) whenReached(req *shard.Request, p plan, done func()) {
	w := &wait{left: 1, abandoned: req.Answered, done: done}
	for _, at := range p.positions {
		l.indexer.await(l.sources[at.Shard], at.LSN, w)
	}
	if w.left > 1 {
		req.Late = l.notCurrent
	}
	w.arrive()
}

func (l *leader) notCurrent() *api.Error {
	err := api.Errorf(api.Error_NOT_CURRENT, "index %q has not yet reached a token; try again, or query without it", l.index.Name)
	err.LagMs, err.RetryAfterMs = l.indexer.lag().milliseconds(), 25+l.term.Rand().Uint32N(75)
	return err
}

// mergeBuckets reads every bucket of a value.
func (l *leader) mergeBuckets(req *shard.Request, q *api.QueryRequest, p plan, done func(page)) {
	width := l.width(p.Value)
	parts := make([]page, 0, width)
	arrived := func(part page) {
		if parts = append(parts, part); len(parts) == width {
			done(merge(p.Plan, parts))
		}
	}
	if width > 1 && len(q.Tokens) > 0 {
		req.Late = l.notCurrent
	}
	for bucket := 1; bucket < width; bucket++ {
		to := schema.BucketShard(l.index.Ranges, p.Value, bucket)
		// Its deadline falls just after ours, so that Late decides what is said.
		l.term.Call(to, &wire.Request{Op: &wire.Request_Bucket{Bucket: q}}, req.Deadline-l.term.Now()+refetchPause, func(reply *wire.Reply) {
			if reply.Error != nil {
				req.Fail(reply.Error)
			} else {
				arrived(pageOf(reply.GetBucket()))
			}
		})
	}
	l.readPage(req, p, arrived)
}

// merge joins buckets in key order, as far as all of them are known.
func merge(p *schema.Plan, parts []page) page {
	if len(parts) == 1 {
		return parts[0]
	}
	var all page
	var horizon []byte
	for _, part := range parts {
		all.rows, all.lag = append(all.rows, part.rows...), max(all.lag, part.lag)
		if part.more {
			if last := part.rows[len(part.rows)-1].key; horizon == nil || order(p, last, horizon) < 0 {
				horizon = last
			}
		}
	}
	all.rows = arrange(p, all.rows)
	all.cut(p, horizon)
	return all
}

// order compares entry keys in the query's direction.
func order(p *schema.Plan, a, b []byte) int {
	if p.Descending {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// arrange sorts rows, and keeps each record once: it may have moved while the page was read.
func arrange(p *schema.Plan, rows []entry) []entry {
	slices.SortFunc(rows, func(a, b entry) int { return order(p, a.key, b.key) })
	seen := make(map[string]bool, min(len(rows), p.Limit+1))
	kept := rows[:0]
	for _, row := range rows {
		if !seen[string(row.recordKey())] {
			seen[string(row.recordKey())] = true
			if kept = append(kept, row); len(kept) > p.Limit {
				break
			}
		}
	}
	return kept
}
