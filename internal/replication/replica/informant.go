package replica

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An empty replica heeds any disk, since it has no history by which to find one stale. So it says from which it has its vector,
// and whoever would not heed that disk does not heed the vector either. The empty replica then forgets it.

// mayForget reports whether this replica counts as an old disk anyway, and has done nothing but answer as one.
// To forget its vector is then no more than another restore of that disk (FORGETS in model/restart.pml). But an operator's word on a present member stands, unless the catalog has lost it.
func (r *replica) mayForget() bool {
	disk, givenUp := r.disk(), func(m *api.Member) bool { return r.rejoin.IsWrittenOff(m.Replica, r.plan()) }
	return r.blank() && r.rejoin.Phase() == rejoin.Recovering && !disk.Current && disk.Target == nil && !slices.ContainsFunc(r.plan().GetMembers(), givenUp)
}

func (r *replica) informant() *wire.Informant {
	if r.meta.Informant == nil || !r.mayForget() {
		return nil
	}
	return r.meta.Informant
}

// noteInformant takes the replicas of which another had news. The caller stores the meta.
func (r *replica) noteInformant(from api.ReplicaID, theirs *wire.Lineage, news []api.ReplicaID) {
	switch {
	case theirs == nil || !r.mayForget() || !slices.ContainsFunc(news, func(id api.ReplicaID) bool { return id != from && id != r.id }):
	case !theirs.Harmless:
		r.meta.Informant = &wire.Informant{Replica: from, Lineage: theirs.CloneVT()}
	case theirs.Informant != nil:
		r.meta.Informant = theirs.Informant.CloneVT()
	}
}

// eitherIsMisinformed reports whether a message must be dropped, because its sender or this replica has its vector
// from a stale disk, or because it brings a give-up too early.
func (r *replica) eitherIsMisinformed(node api.NodeID, other api.ReplicaID, theirs *wire.Lineage, vector []*wire.Incarnation) bool {
	switch mine := r.lineage(); {
	case rejoin.Misinformed(mine, theirs, r.rejoin.IsDisputed(other, r.plan())):
		theirs = theirs.CloneVT()
		r.after(0, func() { r.forgetVector(slices.Concat(theirs.Restarts, theirs.Told)) })
	case rejoin.Misinformed(theirs, mine, rejoin.GivesUp(vector, r.id)):
		r.tellVectorSoon(node, other)
	case r.shard != api.CatalogShard && r.set.saved != nil && !rejoin.GivesUp(vector, r.id) && r.rejoin.LacksGiveUpAfter(vector, r.set.saved.Version): // See HeedGiveUps.
	default:
		return false
	}
	return true
}

// forgetVector has this replica recover again, and refuse the disks that are stale by some restarts.
func (r *replica) forgetVector(restarts []*wire.Restart) {
	if r.informant() == nil {
		return
	}
	r.logger.Warn("this empty replica has its crash vector from a disk that the shard has gone on without, so it forgets that")
	r.close()
	r.meta.Vector, r.meta.PlanAtGiveUp, r.meta.Informant, r.meta.Restarts = nil, nil, nil, restarts
	r.log.SetMeta(wire.Encode(r.meta))
	r.set.reopen(r)
}
