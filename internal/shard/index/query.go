package index

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// A new leader holds queries for at most this long, until its sources have
// answered. Until then it would check every row, and could not tell its lag.
const firstAnswersWait = 30 * time.Millisecond

// maxTokenBytes bounds the time that a query's tokens take on the lane. A token for every shard of the largest table has about 50 KB.
const maxTokenBytes = 256 << 10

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
	size := 0
	for _, text := range q.Tokens {
		if size += len(text); size > maxTokenBytes {
			return plan{}, api.Errorf(api.Error_INVALID, "a query's tokens may have %d KB in all: keep only the latest, as a client's session does", maxTokenBytes>>10)
		}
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

// query serves a client, a relay, or a value's first bucket that is gathering its others.
func (l *leader) query(req *shard.Request, q *api.QueryRequest) {
	view := l.term.View()
	if err := l.refusal(view); err != nil {
		if err.Code == api.Error_INDEX_NOT_READY && view.Version < req.CatalogVersion && !req.Answered() {
			// The caller has heard that the index is ready, and this node soon will.
			req.Late = func() *api.Error { return err }
			l.term.After(refetchPause, func() { l.query(req, q) })
		} else {
			req.Fail(err)
		}
		return
	}
	p, err := l.plan(view, q)
	if err != nil {
		req.Fail(err)
		return
	}
	switch bucket := req.GetBucket() != nil; {
	case req.GetQuery() != nil && l.relayable(p):
		l.relay(l.term, l.sharing, req, p)
	case !bucket && !l.isFirstBucket(p.Value):
		req.Fail(api.Errorf(api.Error_INVALID, "the value does not belong to shard %d", l.id))
	case l.unique():
		l.lookUp(req, p.Plan) // Always current, so it need not wait for tokens.
	case l.term.Now()-l.indexer.startedAt < firstAnswersWait && l.indexer.lag() == unknownLag:
		l.term.After(time.Millisecond, func() { l.query(req, q) })
	case bucket:
		l.overlapBarrier(req)
		l.whenReached(req, p, func() {
			l.readPage(req, p, func(part page) {
				req.Reply(part.asBucket())
				l.recycle(part)
			})
		})
	default:
		l.heat.reads.add(p.Value, max(int(req.GetRelay().GetQueries()), 1))
		if width := l.width(p.Value); (width > 1 || l.unconfirmed >= crowd) && len(p.positions) == 0 {
			l.sharing.share(l.term, req, q, time.Duration(width)*bucketGap, func(joint *shard.Request, _ int) { l.answer(joint, q, p) })
		} else {
			l.answer(req, q, p)
		}
	}
}

// answer makes a whole page, at its value's first bucket.
func (l *leader) answer(req *shard.Request, q *api.QueryRequest, p plan) {
	l.overlapBarrier(req)
	l.whenReached(req, p, func() {
		l.gather(req, q, p, func(whole page) {
			req.Reply(whole.asAnswer(p.Plan, l.heat.relaysOf(p.Value)))
			l.recycle(whole)
		})
	})
}

// overlapBarrier lets a page be read, and its rows be checked, while the ReadIndex round is under way.
// That is sound because a mark or a spread counts for its writer only once this
// leader has confirmed or applied it. If the round succeeds, no later leader had done so
// when the query came, so the state that was read lacked none.
func (l *leader) overlapBarrier(req *shard.Request) {
	l.unconfirmed++
	req.Overlap(l.term, func() { l.unconfirmed-- })
}

// whenReached calls done once the entries reflect the tokens.
func (l *leader) whenReached(req *shard.Request, p plan, done func()) {
	if len(p.positions) == 0 {
		if !req.Answered() {
			done()
		}
		return
	}
	w := &wait{left: 1, abandoned: req.Answered, done: done, refuted: func(source uint32) {
		req.Fail(api.Errorf(api.Error_INVALID, "a token names a write that shard %d does not have: pass tokens on exactly as writes returned them", source))
	}}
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
