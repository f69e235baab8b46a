package wire

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A token names the shard that took its write, and must stay good when that shard has been split or merged. It must also
// still be refused if a restore had lost the write before then. So whoever takes over from a shard keeps an Ancestor
// for it, for good: its children and theirs (base/ancestors.go), and every index shard (index/state/ancestors.go).

// NewAncestor returns the Ancestor for one of a step's parents, given its eras and its LSN at its seal.
func NewAncestor(step *api.ReshardStep, parent api.ShardID, eras []*ShardEra, last api.LSN) *Ancestor {
	at := slices.IndexFunc(step.Parents, func(r *api.Range) bool { return r.Shard == parent })
	a := &Ancestor{Shard: parent, FirstHash: step.Parents[at].Start, LastHash: step.Last, Eras: eras, Last: last}
	if at+1 < len(step.Parents) {
		a.LastHash = step.Parents[at+1].Start - 1
	}
	return a.CloneVT()
}

// Has reports whether a write of the ancestor was passed on to its children. A nil Ancestor has none.
func (a *Ancestor) Has(era uint64, lsn api.LSN) bool {
	return a != nil && lsn <= a.Last && ShardEraOf(a.Eras, lsn) == era
}

// Overlaps reports whether the ancestor had any of the hashes from first to last.
func (a *Ancestor) Overlaps(first, last uint64) bool {
	return a.FirstHash <= last && first <= a.LastHash
}

// Common returns what two accounts of one shard agree on. The first may be nil. They differ only if the shard was restored
// from backups after it had filled one child, and then filled another. A write that either child may lack then counts as lost.
func (a *Ancestor) Common(b *Ancestor) *Ancestor {
	common := b.CloneVT()
	if a == nil {
		return common
	}
	shared := 0
	for shared < min(len(a.Eras), len(b.Eras)) && a.Eras[shared].EqualVT(b.Eras[shared]) {
		shared++
	}
	common.Eras, common.Last = common.Eras[:shared], min(a.Last, b.Last)
	for _, e := range slices.Concat(a.Eras[shared:], b.Eras[shared:]) {
		common.Last = min(common.Last, e.After)
	}
	return common
}

func compareShard(a *Ancestor, shard api.ShardID) int { return cmp.Compare(a.Shard, shard) }

// FindAncestor returns a shard's entry in a list that is in the order of ids, or nil.
func FindAncestor(list []*Ancestor, shard api.ShardID) *Ancestor {
	if at, found := slices.BinarySearchFunc(list, shard, compareShard); found {
		return list[at]
	}
	return nil
}

// AddAncestor puts a copy of an ancestor into such a list.
func AddAncestor(list []*Ancestor, a *Ancestor) []*Ancestor {
	at, found := slices.BinarySearchFunc(list, a.Shard, compareShard)
	if !found {
		list = slices.Insert(list, at, nil)
	}
	list[at] = list[at].Common(a)
	return list
}
