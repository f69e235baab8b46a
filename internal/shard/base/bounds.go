package base

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// A commit has an entry for each index that the write changes, and each entry has its own copy of the included fields.
// So a request of a few bytes can make a commit of megabytes, which the logs and the feeds then copy.

const (
	// maxEntriesBytes lets ten indexes include all of the largest record. A delete's entries are only keys, and always fit.
	maxEntriesBytes = 4 << 20
	// maxAmountsBytes keeps it so for an index with totals, whose shard reads an entry whose numbers are spelled at greater length.
	maxAmountsBytes = 96
	// commitCopies is how many times over a commit is held until it has been applied and sent on.
	commitCopies = 8
	// maxCharge is within an account's share of the smallest node, so any write can be made on its own.
	maxCharge = 12 << 20
	// attemptBytes is what a write takes besides its messages.
	attemptBytes = 2 << 10
)

func entriesTooLarge() *api.Error {
	return api.Errorf(api.Error_INVALID, "the write would give the table's indexes entries of over %d bytes in all: "+
		"make the included fields smaller, or include them in fewer indexes", maxEntriesBytes)
}

// foreseeRoom refuses a write whose caller seems to have no room for its entries, before they are made.
// Otherwise the garbage of refused writes would outgrow what those that are taken hold.
func (l *leader) foreseeRoom(w *write, concerns func(*build) bool) *api.Error {
	doc, size := record.Doc(w.commit.Record), 0
	if len(doc) < wire.LargeBytes || w.inTransaction { // A branch may get room that its account lacks.
		return nil
	}
	for name, v := range doc.All() {
		if len(v) < wire.LargeBytes {
			continue
		}
		for _, b := range l.builds {
			if !b.Definition.Unique && (b.Definition.IncludeAll || b.schema.Uses(name)) && concerns(b) {
				size += len(v)
			}
		}
	}
	return w.req.LacksRoom(l.term.Rand(), min(commitCopies*size, maxCharge))
}

// carriedBytes returns the size of the copies of its record that an attempt's entries will be sent with. The commit
// leaves those out, but a unique index over a list has one for each element.
func (w *write) carriedBytes() (size int) {
	for _, e := range w.commit.Mutations {
		if e.Carries {
			size += len(w.whole)
		}
	}
	return size
}

// memory returns what an attempt holds beyond its request, which has been charged.
func (w *write) memory(refusal *api.Error) int {
	if refusal != nil {
		return commitCopies * len(refusal.Record)
	}
	return min(commitCopies*max(w.commit.SizeVT()-len(w.Fields), 0)+len(w.returned)+len(w.returnedOld), maxCharge)
}

// sweep sees to it that nothing is kept for a caller who is not charged for it. A request that has ended is forgotten wherever it
// waits. A write that is under way cannot be, so it is charged anew if its caller has left, or if it is hidden with a large record.
func (l *leader) sweep() {
	l.early = slices.DeleteFunc(l.early, (*shard.Request).Answered)
	l.locks.Sweep()
	var ended []*write
	for g := range l.locks.All() {
		switch w, isWrite := g.Owner.(*write); {
		case !isWrite:
		case w.req.Answered() && !g.Holds():
			ended, w.pinned = append(ended, w), true
		case w.req.Answered(), g.Hidden() && len(w.commit.GetRecord())+len(w.returned)+len(w.returnedOld) >= wire.LargeBytes:
			l.chargeLingering(w)
			if w.req.Answered() && w.stage >= proposed { // A stalled key may have many of these, and none needs its request.
				w.req = &shard.Request{}
			}
		}
	}
	for _, w := range ended {
		if w.guard.Waits() { // It may have got its turn as an earlier one left.
			l.unlatch(w)
		}
	}
}

func (l *leader) chargeLingering(w *write) {
	if w.lingering == nil {
		w.lingering = w.req.ChargeBeyond(l.term, attemptBytes+w.SizeVT()+w.commit.SizeVT()+len(w.returned)+len(w.returnedOld))
	}
}
