package rejoin

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An empty replica heeds any disk at first, since it has no history by which to find one stale. So it names its
// informant, the disk from which it has its vector. Whoever would not heed that disk does not heed the vector either,
// and the empty replica then forgets it.

// mayForgetVector reports whether this replica counts as an old disk anyway, and has done nothing but answer as one.
// To forget its vector is then no more than another restore of that disk (FORGETS in model/restart.pml).
// But the give-up of a present member must not be forgotten, unless the catalog has lost it.
func (m *Machine) mayForgetVector() bool {
	if disk := m.disk(); m.phase != Recovering || !m.Empty() || disk.Current || disk.Target != nil {
		return false
	}
	plan := m.plan()
	return !slices.ContainsFunc(plan.GetMembers(), func(v *api.Member) bool { return m.isWrittenOff(v.Replica, plan) })
}

func (m *Machine) informant() *wire.Informant {
	if !m.mayForgetVector() {
		return nil
	}
	return m.record.stored.Informant
}

// noteInformant takes the replicas of which another had news. News of the sender itself needs no informant.
func (m *Machine) noteInformant(from peer, news []api.ReplicaID) {
	ofThird := func(id api.ReplicaID) bool { return id != from.replica && id != m.self }
	switch theirs := from.lineage; {
	case theirs == nil || !m.mayForgetVector() || !slices.ContainsFunc(news, ofThird):
	case !theirs.Trusted:
		m.record.setInformant(&wire.Informant{Replica: from.replica, Lineage: theirs.CloneVT()})
	case theirs.Informant != nil:
		m.record.setInformant(theirs.Informant.CloneVT())
	}
}

// forgetVector has this replica recover again, and refuse the disks that are stale by the restarts that it adopts.
func (m *Machine) forgetVector(adopted []*wire.Restart) {
	if m.informant() == nil {
		return
	}
	m.logger.Warn("this empty replica has its crash vector from a disk that the shard has gone on without, " +
		"so it forgets that")
	m.record.forgetVector(adopted)
	m.do.Reopen()
}

// reviseAdoptedHistory drops the restarts that an empty replica has adopted, once a current disk shows a group that
// follows the latest plan. The adopted history may have been abandoned since, and it would refuse its leader for good.
func (m *Machine) reviseAdoptedHistory(from api.NodeID, a *wire.RejoinAnswer) {
	if m.Empty() && a.Current && !m.planMayBeOld() && a.Group.GetPlacementVersion() == m.plan().GetVersion() {
		m.record.DropAdoptedHistory()
	}
	if a.Group.GetIndex() > 0 && len(m.record.stored.Restarts) > 0 && m.findsNoCopyBesides(from) {
		m.record.DropAdoptedHistory()
	}
}

// findsNoCopyBesides reports whether all other nodes that may hold the shard have answered, and have nothing of it.
// If that node lacks the adopted history too, a later restore has taken it from every disk. To drop it is then no more
// than another restore of this one.
func (m *Machine) findsNoCopyBesides(node api.NodeID) bool {
	if !m.mayForgetVector() || m.planMayBeOld() {
		return false
	}
	facts := m.facts()
	return m.newestGroup(facts).GetIndex() == 0 && !slices.ContainsFunc(m.voters(facts), func(v *api.Member) bool {
		a := m.recovery.answers[v.Replica]
		return v.Node != node && (a == nil || a.Copied)
	}) && !facts.Copied
}
