package base

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// A commit has an entry for each index that the write changes, and each entry has its own copy of the included fields.
// So a request of a few bytes can make a commit of megabytes, which the logs and the feeds then copy.

const (
	// maxEntriesBytes lets ten indexes include all of the largest record. A delete's entries are only keys, and always fit.
	maxEntriesBytes = 4 << 20
	// commitCopies is how many times over a commit is held until it has been applied and sent on.
	commitCopies = 8
	// maxCharge is within an account's share of the smallest node, so any write can be made on its own.
	maxCharge = 12 << 20
)

func entriesTooLarge() *api.Error {
	return api.Errorf(api.Error_INVALID, "the write would give the table's indexes entries of over %d bytes in all: "+
		"make the included fields smaller, or include them in fewer indexes", maxEntriesBytes)
}

// foreseeRoom refuses a write whose caller seems to have no room for its entries, before they are made.
// Otherwise the garbage of refused writes would outgrow what those that are taken hold.
func (l *leader) foreseeRoom(w *write, concerns func(*build) bool) *api.Error {
	doc, size := record.Doc(w.commit.Record), 0
	if len(doc) < wire.LargeBytes {
		return nil
	}
	for name, v := range doc.All() {
		if len(v) < wire.LargeBytes {
			continue
		}
		for _, b := range l.builds {
			if !b.Definition.Unique && b.schema.Uses(name) && concerns(b) {
				size += len(v)
			}
		}
	}
	return w.req.LacksRoom(l.term.Rand(), min(commitCopies*size, maxCharge))
}

// memory returns what an attempt holds beyond its request, which has been charged.
func (w *write) memory(refusal *api.Error) int {
	if refusal != nil {
		return 0
	}
	return min(commitCopies*max(w.commit.SizeVT()-len(w.Fields), 0)+len(w.returned), maxCharge)
}
