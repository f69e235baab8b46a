package query

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/shard/moves"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Package moves has the rule that keeps a walk exact. A page of an index shard can also show two kinds of move that are not on
// record yet, and of which the next page might know nothing:
//
//   - The leader shows a move before it has logged it, and its successor may lack that. So a cursor is given out only once
//     the moves of its value have been logged.
//   - A check on read finds a row in another place than its entry. If that is across the page's own cursor, the page fails.
//     If it is across a cursor that the page gives out, the page is right, and that cursor says that it was crossed.
//     A check cannot tell a move from a row that has left the value and come back, so that counts too.

// walkPart is what one bucket knows of the moves that bear on a walk. It is zero if no row of the value has ever moved.
type walkPart struct {
	// began is the value's position before the page's first reading.
	began moves.Position
	// passedDigest is that of the moves before the cursor's page, unless a row may have crossed the cursor since.
	passedDigest uint64
	crossed      bool
	checked      schema.KeySpans
}

// beginWalk must come before the first reading, so that the next page looks through every move that this one may have missed.
func (sc *scan) beginWalk() {
	if s, p := sc.server, sc.plan; p.Exact() {
		sc.walk.began = s.state.Moves().Position(p.Value).After(s.entries.UnloggedMoves(p.Value)...)
	}
}

// noteChecked takes the key of an entry, and the key that a check has found its record to have now.
func (sc *scan) noteChecked(was, now []byte) {
	if p := sc.plan; p.Exact() && !bytes.Equal(was, now) && p.Walks(now) {
		sc.walk.crossed = sc.walk.crossed || p.Crosses(was, now)
		sc.walk.checked = sc.walk.checked.With(was, now)
	}
}

// deliver ends a scan. Only now does it look through the moves, since any reading may have shown one.
func (sc *scan) deliver(pg page) {
	if s, p, w := sc.server, sc.plan, &sc.walk; p.Exact() && p.Resumes() {
		crosses := func(m *wire.Move) bool { return p.Crosses(m.From, m.To) }
		digest, ok := s.state.Moves().Since(p.Value, p.movesPassed, p.Crosses)
		w.passedDigest, w.crossed = digest, w.crossed || !ok || slices.ContainsFunc(s.entries.UnloggedMoves(p.Value), crosses)
	}
	pg.walk = sc.walk
	sc.done(pg)
}

// stampOf returns the stamp for a whole page's cursors, or a refusal if the page's own cursor may have been crossed.
func (s *Server) stampOf(pg page, p plan) (stamp schema.Stamp, _ *api.Error) {
	if !p.Exact() {
		return stamp, nil
	}
	seed := s.state.MoveSeed()
	stamp.Digest = seed
	passed, crossed := uint64(0), false
	add := func(bucket int, w walkPart) {
		passed, crossed = passed+w.passedDigest, crossed || w.crossed
		stamp.Add(bucket, w.began.Count, w.began.Digest)
		for _, span := range w.checked {
			stamp.Checked = stamp.Checked.With(span.Lo, span.Hi)
		}
	}
	add(0, pg.walk)
	for i, w := range pg.otherWalks {
		add(1+i, w)
	}
	switch fits := p.FollowsOn(seed+passed) || s.state.GaveUnstampedCursors() && p.FollowsOn(passed); {
	case fits && !crossed:
		return stamp, nil
	case fits && pg.lag == freshness.Unknown:
		// No move on record has crossed it. Until a new leader has heard from its sources, it may still have the
		// old entry of a row that left and came back before the cursor's page. A check takes that for a move.
		return stamp, api.Errorf(api.Error_UNAVAILABLE, "index %q cannot yet tell whether a row has crossed the cursor; try again, or begin again without it", s.state.Index.Name)
	}
	refusal := schema.CursorCrossed(s.state.Index.Name, len(p.positions) > 0)
	if refusal.Code == api.Error_NOT_CURRENT {
		refusal.LagMs = pg.lag.Milliseconds()
	}
	return stamp, refusal
}

// confirmCursor is Entries.Confirm for a page that may be given a cursor.
func (s *Server) confirmCursor(req *shard.Request, p plan, reply *wire.Reply) {
	if p.Exact() && len(s.entries.UnloggedMoves(p.Value)) > 0 {
		s.entries.Flush(req, func() { s.entries.Confirm(req, reply) })
	} else {
		s.entries.Confirm(req, reply)
	}
}

func (w walkPart) isZero() bool {
	return w.began.Count == 0 && w.passedDigest == 0 && !w.crossed && len(w.checked) == 0
}

func (w walkPart) encode(format uint32) *wire.WalkPart {
	if w.isZero() {
		return nil
	}
	part := &wire.WalkPart{Moves: w.began.Count, Digest: w.began.Digest, PassedDigest: w.passedDigest, Crossed: w.crossed}
	if len(w.checked) == 0 {
		return part
	}
	part.CheckedLo, part.CheckedHi = w.checked[0].Lo, w.checked[len(w.checked)-1].Hi
	for i := 1; i < len(w.checked) && version.Has(format, version.LastingCursors); i++ {
		part.CheckedGaps = append(part.CheckedGaps, w.checked[i-1].Hi, w.checked[i].Lo)
	}
	return part
}

func walkPartOf(part *wire.WalkPart) walkPart {
	w := walkPart{began: moves.Position{Count: part.GetMoves(), Digest: part.GetDigest()}, passedDigest: part.GetPassedDigest(), crossed: part.GetCrossed()}
	if len(part.GetCheckedLo()) > 0 {
		for ends := range slices.Chunk(slices.Concat([][]byte{part.CheckedLo}, part.CheckedGaps, [][]byte{part.CheckedHi}), 2) {
			w.checked = w.checked.With(ends[0], ends[len(ends)-1])
		}
	}
	return w
}
