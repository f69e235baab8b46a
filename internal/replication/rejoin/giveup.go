package rejoin

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A give-up is an operator's statement that a replica is lost for good. The others then go on without it,
// even if they are a minority. It reaches a replica by its node's view, or by another replica's vector.

// HeedGiveUps carries out the give-ups that the node's view has.
//
// A replica acts only on a view that is saved. If a restore later undoes the give-up, a disk that has acted on it then
// also has a view which shows the fork. The catalog's replicas cannot wait for that, and one that is itself given up
// must withdraw at once.
func (m *Machine) HeedGiveUps() {
	view := m.node.SavedView()
	if m.ofCatalog() || marksGivenUp(m.listing(), m.self) {
		view = m.node.View()
	} else if view == nil {
		return
	}
	if plan := view.Shard(m.record.Shard); slices.ContainsFunc(plan.GetMembers(), (*api.Member).GetGivenUp) {
		m.GiveUp(func(member *api.Member) bool { return marksGivenUp(plan, member.Replica) })
	}
	// A replica that was away may see only that it has been dropped. Two such would elect a leader beside the live one.
	dropped := m.listing().GetWrittenOff()
	if !m.record.stored.Revived && m.phase == Normal && slices.Contains(dropped, m.self) {
		m.GiveUp(func(member *api.Member) bool { return slices.Contains(dropped, member.Replica) })
	}
}

// GiveUp gives up the replicas that are lost, among all that this one knows of and some others.
func (m *Machine) GiveUp(lost func(*api.Member) bool, others ...*api.Member) {
	facts, before := m.facts(), m.phase
	group, plan := m.newestGroup(facts), facts.Plan
	known := slices.Concat(group.Voters, group.Learners, m.waitingFor(facts), m.toAsk(facts), plan.GetMembers(), others)
	var fenced []api.ReplicaID
	for _, member := range known {
		if lost(member) && m.markGivenUp(member.Replica, plan.GetVersion()) {
			fenced = append(fenced, member.Replica)
		}
	}
	if len(fenced) > 0 {
		m.record.setPlanAtGiveUp(plan)
		m.vectorChanged(before, fenced)
	}
}

func (m *Machine) giveUpEach(lost []*api.Member) {
	m.GiveUp(func(member *api.Member) bool { return contains(lost, member.Replica) }, lost...)
}

// regroup goes on without the voters that were given up, even if they were the majority.
func (m *Machine) regroup() {
	m.do.RetireRaft()
	if m.mustRecover(m.facts(), m.Unapplied()) {
		m.RecoverAgain()
	} else {
		m.enterRaft(0)
	}
}

// planOfGiveUps returns the plan that must go wherever a give-up does, or nil if there is no give-up.
// Nobody does without the lost replica's answer by an older plan, which may not say who is left.
func (m *Machine) planOfGiveUps() *api.Shard {
	if m.CountGivenUp() == 0 {
		return nil
	}
	return m.plan()
}

// bringsUnsavedGiveUp reports whether another's vector has a give-up on which this replica may not act yet.
func (m *Machine) bringsUnsavedGiveUp(theirs vector) bool {
	saved := m.node.SavedView()
	if m.ofCatalog() || saved == nil || GivesUp(theirs, m.self) {
		return false
	}
	return slices.ContainsFunc(theirs, func(i *wire.Incarnation) bool {
		return i.Number == givenUp && i.Nonce > saved.Version && !m.IsGivenUp(i.Replica)
	})
}

// hasUnsavedGiveUp reports whether the view gives up a member or another replica, and this one may not act on that yet.
func (m *Machine) hasUnsavedGiveUp(other peer) bool {
	pending := func(member *api.Member) bool { return member.GivenUp && !m.IsGivenUp(member.Replica) }
	return m.isAbandoned(other) && !m.hasSavedView() || slices.ContainsFunc(m.listing().GetMembers(), pending)
}

// ShelveIfTorn reports whether it has shelved a replica that has just been loaded, and put an empty one in its place.
// It takes the view that the node has started with.
func (m *Machine) ShelveIfTorn(view *topology.View) bool {
	if !m.isTorn(view) {
		return false
	}
	m.logger.Error("this replica has a give-up that its node's copy of the catalog lacks, as if the directory " +
		"had been copied while the node ran; it is shelved, and will be rebuilt from the others")
	m.record.forgetHistory(nil)
	m.do.Empty()
	return true
}

// isTorn reports whether the replica's log has a give-up that the view which its node started with lacks.
//
// A running node never leaves that behind, since it saves a view before it acts on a give-up. But a directory that is
// copied file by file can have a later log than view. If a restore has undone the give-up, no view would show the fork,
// and the intact replicas would take the give-up from this one and withdraw.
//
// Two kinds of replica do not wait for the view. One that is itself given up withdraws at once, so a power cut can
// tear it too. To shelve it costs nothing. The catalog's replicas have rules of their own.
func (m *Machine) isTorn(view *topology.View) bool {
	heardEarly := view.Version < m.lastSavedView || m.phase == GivenUp
	if !heardEarly || m.ofCatalog() || m.disk().Current {
		return false
	}
	return slices.ContainsFunc(m.Unrecorded(view.Shard(m.record.Shard)), func(id api.ReplicaID) bool {
		return m.vector.of(id).Nonce > view.Version
	})
}

// VotersOf returns the voters of a group that count, which must not be changed. Those that were given up do not.
// Nor does one that is demoted, or has only just been removed, unless it is the last that is left.
func (s *State) VotersOf(g *wire.Group) []*api.Member {
	if voting := s.WithoutGivenUp(g.Voting()); len(voting) > 0 {
		return voting
	}
	if voters := s.WithoutGivenUp(g.GetVoters()); len(voters) > 0 {
		return voters
	}
	if removed := g.GetRemoved(); removed != nil && !s.IsGivenUp(removed.Replica) {
		return []*api.Member{removed}
	}
	return s.lastCopy
}

// WithoutGivenUp returns the members that are not given up. The result must not be changed.
func (s *State) WithoutGivenUp(members []*api.Member) []*api.Member {
	givenUp := func(m *api.Member) bool { return s.IsGivenUp(m.Replica) }
	if s.givenUps == 0 || !slices.ContainsFunc(members, givenUp) {
		return members
	}
	return slices.DeleteFunc(slices.Clone(members), givenUp)
}
