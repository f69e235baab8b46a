package index

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// A change is committed at its source before it is sent, so it is a fact the
// moment that it arrives. Queries see it at once, and this shard's log gets it
// a little later, in a batch. A leader that fails in between loses nothing: its
// successor fetches again from the logged checkpoint, and has no lease or proof
// of being current until it has.
//
// A unique index shows only what is logged, since its claims are judged there.

// show lets queries see a piece.
func (x *indexer) show(p *piece) {
	for _, e := range p.feed.Mutations {
		x.heads.apply(e)
	}
	x.endMarks(p.source, p.feed)
	x.noteArrivals(p.source.shard, p.feed.Mutations)
	p.source.queued--
	x.reach(p.source, p.feed.Through, p.proof)
	if len(x.undecided) > 0 {
		x.undecided.wake(p.feed.Mutations)
	}
	if !p.source.inStep {
		x.chase(p.source)
	}
}

// scanShown is scanEntries with the changes that are shown but not yet applied.
func (l *leader) scanShown(lo, hi []byte, descending bool, visit func(entry) bool) {
	compare := bytes.Compare
	if descending {
		compare = func(a, b []byte) int { return bytes.Compare(b, a) }
	}
	var ahead []*wire.Mutation
	for _, p := range slices.Backward(l.indexer.pending[:l.indexer.taken]) {
		for _, e := range slices.Backward(p.feed.Mutations) {
			if e.Op != wire.Mutation_RELEASE && within(e.Key, lo, hi) {
				ahead = append(ahead, e)
			}
		}
	}
	// Of each key, only the last mutation is kept.
	slices.SortStableFunc(ahead, func(a, b *wire.Mutation) int { return compare(a.Key, b.Key) })
	ahead = slices.CompactFunc(ahead, func(a, b *wire.Mutation) bool { return bytes.Equal(a.Key, b.Key) })

	going := true
	visitAhead := func() {
		e := ahead[0]
		ahead = ahead[1:]
		going = e.Op == wire.Mutation_DELETE || visit(entry{key: e.Key, recordAt: int(e.RecordAt), fields: e.Fields})
	}
	l.scanEntries(lo, hi, descending, func(stored entry) bool {
		replaced := false
		for going && len(ahead) > 0 && compare(ahead[0].Key, stored.key) <= 0 {
			replaced = bytes.Equal(ahead[0].Key, stored.key)
			visitAhead()
		}
		going = going && (replaced || visit(stored))
		return going
	})
	for going && len(ahead) > 0 {
		visitAhead()
	}
}
