package ingest

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/shard/index/topn"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A change is committed at its source before it is sent, so it is a fact the moment that it arrives.
// It is visible to queries at once, and reaches this shard's log a little later, in a batch. A leader
// that fails in between loses nothing: its successor fetches again from the logged checkpoint, and
// until it has done so it has no lease and knows no lag.
//
// In a unique index a lookup sees only what is logged, since that is what its claims are granted by.
// But a change that only replaces the record which an entry carries bears on no claim, and a lookup may use it at once.

// Successor returns what a change that is not yet logged makes of a marked entry, if that is known to be the record now.
// It is if the source's lease holds and the entry's mark is that change's own, for any later write would have raised it.
// That is not so of a mark which the change has left standing.
// The change may be hidden, so a barrier must follow, as it does a page.
func (in *Ingester) Successor(e state.Entry) (_ state.Entry, known bool) {
	mark := in.marks.In(e.RecordKey())
	if mark == nil {
		return e, false
	}
	s := in.sources[in.state.SourceOf(e.RecordKey())]
	for i, left := len(in.queue.batches)-1, s.queued; left > 0 && i >= 0; i-- {
		b := in.queue.batches[i]
		if b.source != s {
			continue
		}
		left--
		for _, change := range b.feed.Mutations {
			if change.Attempt.EqualVT(mark.Attempt) && bytes.Equal(change.Key, e.Key) && !change.MarkStands {
				e.Fields, e.Version = change.Fields, change.Version
				return e, len(e.Fields) > 0 && change.RecordVersion == 0 && in.leased(s.proof(), freshness.Now(in.term))
			}
		}
	}
	return e, false
}

// HasEntry reports whether a holder of a unique value has an entry, once the admitted changes are counted.
func (in *Ingester) HasEntry(h state.Holder) bool {
	for _, b := range slices.Backward(in.queue.batches[:in.queue.admitted]) {
		for _, change := range slices.Backward(b.feed.Mutations) {
			if change.ChangesEntry() && bytes.Equal(change.Key, h.Key) {
				return change.Op == wire.Mutation_PUT
			}
		}
	}
	return !h.Claim
}

// Scan visits the visible entries in [lo, hi), which is what is left of a query's range.
// A trusted entry is known to match its record now. The entries may lack their versions.
func (in *Ingester) Scan(p *schema.Plan, lo, hi []byte, visit func(e state.Entry, trusted bool) bool) {
	leases := in.leasesNow()
	in.cache.Scan(p, lo, hi, func(e state.Entry) bool { return visit(e, in.trusts(e, leases)) })
}

// Width returns over how many buckets a value is spread, as far as the visible changes go.
func (in *Ingester) Width(value []byte) int {
	return max(in.state.Width(value), in.recalled[string(value)])
}

// Widest returns the greatest Width among some values.
func (in *Ingester) Widest(among func(value []byte) bool) int {
	widest := in.state.Widest(among)
	for value, width := range in.recalled {
		if among([]byte(value)) {
			widest = max(widest, width)
		}
	}
	return widest
}

// UnloggedMoves returns the moves within a value that scans reflect and the state lacks, in the order in which it will get them.
func (in *Ingester) UnloggedMoves(value []byte) (moves []*wire.Move) {
	if in.queue.moving == 0 {
		return nil
	}
	for _, b := range in.queue.batches[:in.queue.admitted] {
		for within, move := range state.MovesIn(b.feed.Mutations) {
			if bytes.Equal(within, value) {
				moves = append(moves, move)
			}
		}
	}
	return moves
}

// Prefetch returns the engine's reads for a query's first page, or nil.
func (in *Ingester) Prefetch(p *schema.Plan) func(kv.Reader) { return in.cache.Prefetch(p) }

// startCache makes a top-N cache, which follows the feeds (makeVisible), and forgets at any other change of the entries.
func (in *Ingester) startCache(limit cache.Size) {
	in.cache = topn.New(limit, in.scanVisible)
	in.state.OnUnforeseen(in.cache.Forget)
}

// Shows reports whether scans reflect a change of a source, for an audit.
func (in *Ingester) Shows(source api.ShardID, lsn api.LSN) bool {
	s := in.sourceAt(source)
	return s != nil && s.visibleThrough() >= lsn
}

// Cache returns the top-N cache, for an audit.
func (in *Ingester) Cache() *topn.Cache { return in.cache }

func (in *Ingester) makeVisible(b *batch) {
	s := b.source
	for _, change := range b.feed.Mutations {
		in.cache.Apply(change)
		if value := change.Key[:change.SortAt]; change.Op == wire.Mutation_SPREAD && int(change.Width) > in.Width(value) {
			in.recalled[string(value)] = int(change.Width)
		}
	}
	in.endMarks(s, &b.feed)
	s.queued--
	in.listener.Visible(b.feed.Mutations)
	in.advance(s, b.feed.Through, b.fetched) // Those whom this wakes may have the batch recycled.
	if s.seal != nil {
		in.cutOverIfReady(s.seal)
	} else if !s.inStep {
		in.fetchIfNeeded(s)
	}
}

// scanVisible merges the stored entries with the mutations that are visible but not yet applied.
func (in *Ingester) scanVisible(lo, hi []byte, descending bool, visit func(state.Entry) bool) {
	compare := bytes.Compare
	if descending {
		compare = func(a, b []byte) int { return bytes.Compare(b, a) }
	}
	unapplied := in.unapplied(lo, hi, compare)
	shortcut.TookIf(!unapplied.empty(), shortcut.UnappliedRows)
	going := true
	visitUnapplied := func() {
		change := unapplied.take()
		going = change.Op == wire.Mutation_DELETE || visit(state.EntryOf(change))
	}
	in.state.Scan(lo, hi, descending, func(stored state.Entry) bool {
		replaced := false
		for going && !unapplied.empty() && compare(unapplied.nextKey(), stored.Key) <= 0 {
			replaced = bytes.Equal(unapplied.nextKey(), stored.Key)
			visitUnapplied()
		}
		going = going && (replaced || visit(stored))
		return going
	})
	for going && !unapplied.empty() {
		visitUnapplied()
	}
}

// unapplied returns the visible mutations in [lo, hi) that the queue holds.
func (in *Ingester) unapplied(lo, hi []byte, compare func(a, b []byte) int) byKey {
	changes := byKey{compare: compare}
	for _, b := range in.queue.batches[:in.queue.admitted] {
		for _, change := range b.feed.Mutations {
			if change.ChangesEntry() && state.Within(change.Key, lo, hi) {
				changes.add(change)
			}
		}
	}
	changes.arrange()
	return changes
}
