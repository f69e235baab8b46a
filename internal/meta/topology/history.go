package topology

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// MaxEras is how many eras a catalog remembers.
const MaxEras = 64

// givenUpBits is where a version counts the catalog's replicas that had been given up, as a term does.
const givenUpBits = 32

// History says where a copy of the catalog comes from. A version alone does not, since a
// catalog that has lost its latest changes goes on from an earlier version, in a new era.
type History struct {
	// Eras are the latest that the catalog has begun, oldest first.
	Eras    []*api.Era
	Version uint64
}

// History returns the view's.
func (v *View) History() History {
	return History{v.shards[api.CatalogShard].GetEras(), v.Version}
}

// CatalogEra returns the id of the present era.
func (h History) CatalogEra() uint64 {
	if len(h.Eras) == 0 {
		return 0
	}
	return h.Eras[len(h.Eras)-1].Id
}

// next returns the era that followed another, or nil.
func (h History) next(era uint64) *api.Era {
	if at := slices.IndexFunc(h.Eras, func(e *api.Era) bool { return e.Parent == era }); at >= 0 {
		return h.Eras[at]
	}
	return nil
}

// Has reports whether the catalog was once at a version of an era, or is now. It has to take on trust what is older than all that it remembers.
func (h History) Has(era, version uint64) bool {
	if era == h.CatalogEra() {
		return version <= h.Version
	}
	if next := h.next(era); next != nil {
		return version <= next.After
	}
	return len(h.Eras) == MaxEras && version <= h.Eras[0].After
}

// Abandoned reports whether this history has left an era before it came to some version. Unlike what it merely lacks, it will never have that.
func (h History) Abandoned(era, version uint64) bool {
	return era != h.CatalogEra() && h.next(era) != nil && !h.Has(era, version)
}

// Diverged reports whether each of two histories has something that the other lacks.
func (h History) Diverged(other History) bool {
	return !h.Has(other.CatalogEra(), other.Version) && !other.Has(h.CatalogEra(), h.Version)
}

// Skipped reports whether this history has passed over a version, so that only a lost branch can have had it.
func (h History) Skipped(version uint64) bool {
	return slices.ContainsFunc(h.Eras, func(e *api.Era) bool { return e.After < version && version < e.First })
}

// SkippedTable is Skipped for a table's id. A lost branch that had an era of its own may have used later ones too.
func (h History) SkippedTable(id api.TableID) bool {
	return slices.ContainsFunc(h.Eras, func(e *api.Era) bool { return e.TablesAfter < id && id < e.FirstTable })
}

// Order is how one history stands to another.
type Order int

// Ahead also holds for a history that has outranked the other: an operator has accepted the loss of what only the other has.
// Two that have forked cannot be merged, and each may have acknowledged writes.
const (
	Same Order = iota
	Ahead
	Behind
	Forked
)

// Compare returns how this history stands to another.
func (h History) Compare(other History) Order {
	ahead, behind := h.Has(other.CatalogEra(), other.Version), other.Has(h.CatalogEra(), h.Version)
	if !ahead && !behind {
		mine, theirs := h.part(other)
		ahead, behind = mine.outranks(theirs), theirs.outranks(mine)
	}
	switch {
	case ahead && behind:
		return Same
	case ahead:
		return Ahead
	case behind:
		return Behind
	}
	return Forked
}

// YieldsTo breaks a tie between two sides of a partition that were each given up on the other. The side that gave up more replicas yields.
// In any other fork neither does, since eras do not tell the cluster from the stray disk.
func (h History) YieldsTo(other History) bool {
	mine, theirs := h.part(other)
	if !mine.gaveUp || !theirs.gaveUp {
		return false
	}
	return cmp.Or(cmp.Compare(mine.next.GetFirst()>>givenUpBits, theirs.next.GetFirst()>>givenUpBits), cmp.Compare(mine.next.GetId(), theirs.next.GetId())) > 0
}

// branch is what a history has done since the last era that it shares with another.
type branch struct {
	// next is the era that it began then, or nil, and reached its last version before that.
	next    *api.Era
	reached uint64
	// gaveUp says that it has given up replicas since.
	gaveUp bool
}

// part returns the branches of two histories. They are empty if the two parted longer ago than either remembers.
func (h History) part(other History) (mine, theirs branch) {
	shared := h.CatalogEra()
	for at := len(h.Eras) - 1; shared != other.CatalogEra() && other.next(shared) == nil; at-- {
		if at < 0 {
			return branch{}, branch{}
		}
		shared = h.Eras[at].Parent
	}
	return h.branchFrom(shared), other.branchFrom(shared)
}

func (h History) branchFrom(era uint64) branch {
	next := h.next(era)
	if next == nil {
		return branch{reached: h.Version}
	}
	return branch{next, next.After, h.Version>>givenUpBits > next.After>>givenUpBits}
}

// outranks reports whether a give-up began this branch, and the other has only what that lost. One that has begun an era
// of its own has more: it may be a restore of backups from before the give-up, and have taken writes since.
func (b branch) outranks(other branch) bool {
	return b.next.GetFirst()>>givenUpBits > b.reached>>givenUpBits && other.next == nil
}

// Read returns the request for what the catalog has beyond this view.
func (v *View) Read() *api.CatalogRequest {
	return &api.CatalogRequest{Since: v.Version, Era: v.History().CatalogEra()}
}

// Reset is Apply for a delta that the catalog's leader has confirmed. A whole one replaces a view that has diverged from it, whatever its version.
func (v *View) Reset(d *api.Delta) *View {
	if d.Since == 0 {
		if whole := new(View).Apply(d); whole.History().Diverged(v.History()) {
			return whole
		}
	}
	return v.Apply(d)
}

// OutOfUse reports whether a revocation may pass a node over if that is silent. To be drained is not enough:
// one that was off meanwhile takes itself for a member. It must know, or an operator must have said that it will not return.
func (v *View) OutOfUse(node api.NodeID) bool {
	return v.Drained(node) && (v.Node(node).KnowsDrained || v.Node(node).GivenUp)
}
