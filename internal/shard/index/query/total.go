package query

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A total counts a range that may be too long for one reading. It reads one stretch after another, and lets the lane do
// other work in between. Meanwhile it is told of every entry that is removed, as one is whenever a row moves.
// If it had yet to read that entry, it checks the record instead. Either way it has then met the record,
// and passes over it wherever it turns up. So it holds only the records that leave their places while it runs.

// total is what a scan needs besides in order to count.
type total struct {
	lo, hi []byte // what is left of the range
	tally  schema.Tally
	// digests are those of the counted rows, if the plan has a salt.
	digests []uint64
	// removed has the entries that were removed from there since the last reading.
	removed []candidate
	turn    turn
}

func (sc *scan) beginTotal() {
	sc.total = &total{lo: sc.plan.Lo, hi: sc.plan.Hi}
	w := sc.plan.watch
	if w != nil && !sc.server.watches.take(w) {
		sc.req.Fail(sc.server.watchLost())
		return
	}
	if sc.plan.kept {
		sc.readKept()
		return
	}
	if w != nil {
		for id := range w.entrants {
			sc.meetRow(id)
		}
	}
	sc.server.totals = append(sc.server.totals, sc)
	sc.readStretch()
}

func (sc *scan) readStretch() {
	t := sc.total
	if sc.checked = 0; sc.req.Answered() || !sc.read(t.lo, t.hi, schema.MaxLimit, sc.plan.roundBytes) {
		return
	}
	switch {
	case sc.readTo == nil:
		t.lo = t.hi
	case sc.plan.Descending:
		t.hi = sc.readTo
	default:
		t.lo = append(slices.Clip(sc.readTo), 0)
	}
	sc.pending, t.removed = append(sc.pending, t.removed...), nil
	sc.round()
}

// countOn follows a round. The last quarter of the time is left for the answer that there was too little.
func (sc *scan) countOn() {
	t, env := sc.total, sc.server.env
	if sc.plan.salt != 0 {
		sc.noteDigests()
	}
	for _, row := range sc.found {
		if err := sc.plan.Tally(&t.tally, row.Fields, 1); err != nil {
			sc.req.Fail(shard.AsError(err))
			return
		}
	}
	sc.found = sc.found[:0]
	switch late := env.Now() > (sc.halfTime+sc.req.Deadline)/2; {
	case len(sc.pending) == 0 && sc.readTo == nil:
		sc.endTotal(page{tally: t.tally, digests: t.digests, lag: sc.lag})
	case sc.plan.kept:
		sc.round()
	case late && sc.crowdedOut():
		sc.refuseTotal()
	case late || sc.req.Abandoned() || len(t.digests)*digestBytes > sc.plan.pageBytes:
		sc.endTotal(page{stoppedEarly: true, lag: sc.lag})
	case len(sc.pending) > 0 && sc.readTo == nil && !t.turn.has: // It has no more than one stretch.
		sc.round()
	case len(sc.pending) > 0:
		sc.inTurn(sc.round)
	default:
		sc.inTurn(func() { env.After(0, func() { env.Share(sc.req, sc.readStretch) }) })
	}
}

func (sc *scan) endTotal(pg page) {
	hadTurn := sc.total.turn.has
	if sc.total = nil; hadTurn {
		sc.server.giveTurns()
	}
	sc.deliver(pg)
}

// NoteVisible must be called as the Entries begin to reflect some mutations.
func (s *Server) NoteVisible(mutations []*wire.Mutation) {
	for _, change := range mutations {
		if change.Moves {
			s.departures.note(change, s.env.Now())
		}
	}
	s.watches.note(mutations)
	if len(s.totals) == 0 {
		return
	}
	s.dropEndedTotals()
	var lost []*shard.Request
	for _, sc := range s.totals {
		for _, change := range mutations {
			switch e := (state.Entry{Key: change.Key, RecordAt: int(change.RecordAt)}); {
			case change.Op == wire.Mutation_DELETE && state.Within(e.Key, sc.plan.Lo, sc.plan.Hi):
				sc.noteRemoved(e)
			case sc.plan.watch == nil || !bytes.HasPrefix(e.Key, sc.plan.Value):
			case change.Enters:
				sc.meet(e)
			case mayEnter(change):
				lost = append(lost, sc.req)
			}
		}
		sc.req.Reserve(s.env.Rand(), sc.metBytes+sizeOfCandidates(sc.total.removed))
	}
	for _, req := range lost {
		req.Fail(s.watchLost())
	}
}

func (sc *scan) noteRemoved(e state.Entry) {
	if t := sc.total; !sc.hasMet(e) && state.Within(e.Key, t.lo, t.hi) {
		t.removed = append(t.removed, candidateOf(e))
	}
	sc.meet(e)
}

func (s *Server) dropEndedTotals() {
	s.totals = slices.DeleteFunc(s.totals, func(sc *scan) bool { return sc.total == nil || sc.req.Answered() })
}

const digestBytes = 8

// noteDigests is for the rows of a round. The salt is drawn for each total, so nobody can choose keys with the same digest.
func (sc *scan) noteDigests() {
	salted := binary.BigEndian.AppendUint64(nil, sc.plan.salt)
	for _, row := range sc.found {
		salted = append(salted[:8], sc.plan.RowID(row.Key, row.RecordAt)...)
		digest := sha256.Sum256(salted)
		sc.total.digests = append(sc.total.digests, binary.BigEndian.Uint64(digest[:]))
	}
	sc.metBytes += len(sc.found) * digestBytes
}

// sum adds up the parts of a spread value's total. With digests, a record that has left the value and returned may be in two.
func (g *scatter) sum() (all page) {
	var digests []uint64
	for _, part := range slices.Concat(g.opened, g.parts) {
		digests, all.lag = append(digests, part.digests...), max(all.lag, part.lag)
		all.stoppedEarly = all.stoppedEarly || part.stoppedEarly
		all.tally.Add(part.tally)
	}
	if all.stoppedEarly {
		all.tally = schema.Tally{}
	} else if g.plan.salt != 0 {
		slices.Sort(digests)
		all.tally.Count = int64(len(slices.Compact(digests)))
	}
	return all
}
