package ingest

import (
	"bytes"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Totals returns the tally of a value's visible entries. The index must keep totals.
func (in *Ingester) Totals(value []byte) schema.Tally {
	in.traffic.rows++
	t, x := in.state.Totals(value), in.state.Schema
	for changes := in.unapplied(value, keys.PrefixEnd(value), bytes.Compare); !changes.empty(); {
		change := changes.take()
		if old, stored := in.state.Get(change.Key); stored {
			x.Tally(&t, old.Fields, -1)
		}
		if change.Op == wire.Mutation_PUT {
			x.Tally(&t, change.Fields, 1)
		}
	}
	return t
}

// Settle calls done once no entry is visible that had stopped matching before this call, nor will one be later. Only a source
// that has a mark here, or no lease, can have removed one unseen, so the shard catches up with those. A source proves nothing
// while it has a prepared branch for this shard, so the same goes for a transaction that another shard has shown.
//
// The leases that it relies on take the place of those in the request's Basis, which must not have been relied on.
func (in *Ingester) Settle(req *shard.Request, done func()) {
	var basis shard.Basis
	in.NoteBasis(&basis)
	req.Basis.ReadAt, req.Basis.Granted = basis.ReadAt, basis.Granted
	l := in.leasesNow()
	if l.all && in.marks.Count() == 0 {
		done()
		return
	}
	in.catchUpWhere(req, func(s *source) bool {
		return in.marks.AnyFrom(s.position) || !l.all && !in.leased(s.proof(), l.now)
	}, done)
}

// catchUpWhere calls done once the visible entries reflect all that some sources have committed by now.
func (in *Ingester) catchUpWhere(req *shard.Request, needed func(*source) bool, done func()) {
	req.Timeline.Await(shard.AwaitsIndex, in.term)
	w := &wait{req: req, sources: 1, done: done}
	for _, s := range in.sources {
		if needed(s) {
			w.sources++
			in.awaitPresent(s, w)
		}
	}
	w.arrive()
}
