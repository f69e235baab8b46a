package rejoin

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A witness is a voter whose disk is known to have forgotten nothing. A recovery is unwitnessed if most voters are
// none, as after a power cut, or after a restore of every disk.
//
// Such a majority may have forgotten more than entries: that it promoted other replicas, or handed the shard on
// altogether. No voter that it knows of need remember that. But the catalog made every member. So an unwitnessed
// recovery goes on only by the latest catalog, and only once every member there has answered.

// unwitnessed reports whether most voters of the newest group known may be old copies, or are no longer there to say.
// That is true too if the replica knows of no group, or has a disputed give-up, since its history may be abandoned.
func (s *State) unwitnessed(f Facts) bool {
	if s.phase != Recovering {
		return s.phase == CatchingUp && s.recovery.wasUnwitnessed
	}
	group, noWitness := s.newestGroup(f), s.noWitness(f)
	return group.IsMajority(group.Voting(), noWitness) || len(group.Voting()) == 0 ||
		f.Plan.GetId() != api.CatalogShard && len(s.disputed(f.Plan)) > 0
}

// noWitness returns a test of whether a voter may be an old copy, or is no longer there to say.
func (s *State) noWitness(f Facts) func(api.ReplicaID) bool {
	dropped := s.unlistedVoters(f)
	return func(id api.ReplicaID) bool { return s.mayBeOld(id, f) || s.IsGivenUp(id) || contains(dropped, id) }
}

// mayDecide reports whether an unwitnessed recovery may act on its answers. It needs the latest plan for that.
// It also takes its disk to be the one that its node stopped with, which a copy that has yet to catch up must not do.
func (s *State) mayDecide(f Facts) bool {
	return !f.PlanMayBeOld && (!f.Copied || s.recovery != nil && s.recovery.Current) && !s.leansOnCopy(f)
}

// lacksOnlyPlan reports whether a recovery is unwitnessed and has its answers. It goes on once it may decide.
func (s *State) lacksOnlyPlan(f Facts) bool {
	return s.hasAnswers(f) && s.unwitnessed(f) || s.mayFound(f)
}

// mayBeOld reports whether a replica's disk may have forgotten something that no log makes up for. It has not once some
// log reaches its recovery target.
func (s *State) mayBeOld(replica api.ReplicaID, f Facts) bool {
	disk := s.recovery.Disk
	if a := s.recovery.answers[replica]; a != nil {
		disk = Disk{Current: a.Current, Target: a.Target}
	} else if replica != s.self {
		return false
	}
	furthest := f.Last // Only a voter's log is sure to stay in the target.
	for _, v := range s.newestGroup(f).Voting() {
		furthest = later(furthest, reported(s.recovery.answers[v.Replica]))
	}
	return !disk.Current && (disk.Target == nil || furthest.Before(PositionOf(disk.Target)))
}

func PositionOf(end *wire.LogEnd) Position { return Position{end.GetTerm(), end.GetIndex()} }

// mayHaveForgottenPromotion reports whether a demoted voter must be asked after all. A majority that may all be
// old copies may have promoted it again, or have been given up in its presence, and only it would remember.
func (s *State) mayHaveForgottenPromotion(f Facts) bool {
	group, old := s.newestGroup(f), 0
	if group.GetDemoted() == 0 || s.recovery == nil {
		return false
	}
	for _, v := range group.Voting() {
		if s.mayBeOld(v.Replica, f) {
			old++
		}
	}
	return old > len(group.Voting())/2
}

// maybePromoted returns the members that a majority of old copies may have promoted, and forgotten. That cannot be one
// which the log has removed.
func (s *State) maybePromoted(f Facts) []*api.Member {
	if !s.unwitnessed(f) {
		return nil
	}
	group := s.newestGroup(f)
	return slices.DeleteFunc(slices.Clone(f.Plan.GetMembers()), func(m *api.Member) bool {
		return contains(group.Voters, m.Replica) || (m.Leaving || m.Recalled) && slices.Contains(group.Former, m.Replica)
	})
}

// maybeAhead returns the voters that the catalog has dropped, though no log shows their removal to be sealed.
// In an unwitnessed recovery all those logs may be old, and such a voter's own the latest.
func (s *State) maybeAhead(f Facts) []*api.Member {
	if !s.unwitnessed(f) {
		return nil
	}
	ahead, group := s.union(s.unlistedVoters(f), s.unlistedPromotees(f)...), s.newestGroup(f)
	if m := group.GetRemoved(); m != nil && dropped(f.Plan, m, group.PlacementVersion) {
		ahead = s.union(ahead, m)
	}
	return slices.DeleteFunc(ahead, func(m *api.Member) bool { return f.Lost(m.Node) })
}

// standIn marks an id that stands for whatever replica of the shard a node has. No replica has such an id.
const standIn api.ReplicaID = 1 << 61

// isStandIn reports whether a question is for whatever replica the node has.
func isStandIn(id api.ReplicaID) bool { return id&standIn != 0 }

// stoodFor returns the last replica that the node of a stand-in is known to have had.
func stoodFor(id api.ReplicaID) api.ReplicaID { return id &^ standIn }

// maybeHandedTo returns the nodes that an unwitnessed recovery asks for whatever they have: those that have lost a
// member since the newest group known. The shard may have been through several groups since. One of those may be all
// that is left of its later writes, and neither this group nor the plan names it. A node that is drained is awaited
// too. Otherwise its group could start a moment later, and go on beside this one.
func (s *State) maybeHandedTo(f Facts) (asked []*api.Member) {
	if s.phase != Recovering || !s.unwitnessed(f) {
		return nil
	}
	group := s.newestGroup(f)
	// A plan has only the last removal from each node, so any of them may have held a replica that is disputed.
	unlisted := func(id api.ReplicaID) bool { return !contains(f.Plan.Members, id) }
	dispute := slices.ContainsFunc(s.disputed(f.Plan), unlisted)
	for _, r := range f.Plan.GetRemovals() {
		known := group.GetPlacementVersion() >= r.Version || slices.Contains(group.GetFormer(), r.Replica)
		if contains(slices.Concat(group.GetVoters(), group.GetLearners()), r.Replica) {
			known = s.IsGivenUp(r.Replica) // Its node has had no later one.
		}
		if (!known || dispute) && r.Node != f.Node && !f.Lost(r.Node) {
			asked = append(asked, &api.Member{Replica: standIn | r.Replica, Node: r.Node})
		}
	}
	for _, m := range f.Plan.GetMembers() {
		if s.isDisputed(m.Replica, f.Plan) && !f.Lost(m.Node) {
			asked = append(asked, &api.Member{Replica: standIn | m.Replica, Node: m.Node})
		}
	}
	return asked
}

// isWrittenOff reports whether a replica is given up, and the catalog has not lost that give-up. It has if a later plan
// does not record it. The history in which it was given may then have been abandoned, and that replica may have served
// since. So it is asked like a former member.
//
// The catalog's own replicas hear of a give-up before any plan has it. For them it is lost only if the catalog has
// since begun an era whose versions do not count it.
func (s *State) isWrittenOff(replica api.ReplicaID, plan *api.Shard) bool {
	given := s.vector.of(replica).GetNonce()
	passed := plan.GetVersion() > given
	if plan.GetId() == api.CatalogShard {
		passed = slices.ContainsFunc(plan.Eras, func(e *api.Era) bool { return e.First > given }) &&
			shard.GiveUpCount(plan.Version) < s.CountGivenUp()
	}
	return s.IsGivenUp(replica) && (!passed || recordsGiveUp(plan, replica))
}

// marksGivenUp reports whether a plan lists a replica as given up. recordsGiveUp also counts one that it has dropped.
func marksGivenUp(plan *api.Shard, replica api.ReplicaID) bool {
	return slices.ContainsFunc(plan.GetMembers(), func(m *api.Member) bool { return m.Replica == replica && m.GivenUp })
}

func recordsGiveUp(plan *api.Shard, replica api.ReplicaID) bool {
	return marksGivenUp(plan, replica) || slices.Contains(plan.GetWrittenOff(), replica)
}

// Unrecorded returns the replicas that are given up, though a plan does not say so.
func (s *State) Unrecorded(plan *api.Shard) (ids []api.ReplicaID) {
	for _, i := range s.vector {
		if i.Number == givenUp && !isStandIn(i.Replica) && !recordsGiveUp(plan, i.Replica) {
			ids = append(ids, i.Replica)
		}
	}
	return ids
}

func (s *State) disputed(plan *api.Shard) []api.ReplicaID {
	return slices.DeleteFunc(s.Unrecorded(plan), func(id api.ReplicaID) bool { return !s.isDisputed(id, plan) })
}

// isDisputed reports whether a replica is given up here, but the catalog has lost that give-up.
func (s *State) isDisputed(replica api.ReplicaID, plan *api.Shard) bool {
	return s.IsGivenUp(replica) && !s.isWrittenOff(replica, plan)
}

// heardLearners returns the replicas without a vote that have answered an unwitnessed recovery. One that the plan has
// dropped may be the latest copy all the same.
func (s *State) heardLearners(f Facts) []*api.Member {
	if !s.unwitnessed(f) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.recovery.met), func(m *api.Member) bool {
		return s.recovery.answers[m.Replica].GetUnled() == nil
	})
}

// findsNoCopy reports whether all have answered, and none has anything of the shard. The replica then does not go on,
// for it would pass for current.
func (s *State) findsNoCopy(f Facts) bool { return s.heardAll(f) && s.newestGroup(f).GetIndex() == 0 }

// mayFound reports whether this is the one replica that may begin such a shard anew, as from a backup of its first
// state.
func (s *State) mayFound(f Facts) bool {
	earlier := func(m *api.Member) bool { return m.Replica < s.self && !s.IsGivenUp(m.Replica) }
	return f.Derived && s.findsNoCopy(f) && contains(f.Plan.GetMembers(), s.self) &&
		!slices.ContainsFunc(f.Plan.GetMembers(), earlier)
}

// answerers returns the nodes whose answers a recovering replica goes by.
func (s *State) answerers(f Facts) (nodes []api.NodeID) {
	for _, v := range s.voters(f) {
		if s.recovery.answers[v.Replica] != nil {
			nodes = append(nodes, v.Node)
		}
	}
	return nodes
}

// unlistedVoters returns the other voters that the catalog has dropped.
func (s *State) unlistedVoters(f Facts) []*api.Member {
	group := s.newestGroup(f)
	return slices.DeleteFunc(slices.Clone(group.Voting()), func(v *api.Member) bool {
		return v.Replica == s.self || !dropped(f.Plan, v, group.PlacementVersion)
	})
}

// unlistedPromotees returns those that the catalog has dropped, and that a voter's log is about to promote.
func (s *State) unlistedPromotees(f Facts) (promotees []*api.Member) {
	for _, v := range s.newestGroup(f).Voting() {
		for _, p := range s.recovery.changes[v.Replica].Promoted {
			if dropped(f.Plan, p.Member, p.PlacementVersion) {
				promotees = s.union(promotees, p.Member)
			}
		}
	}
	return promotees
}

// deletedVoters returns the voters that the caller must give up. Every commit of their removal has been rolled back, and
// their nodes have deleted them. That takes no operator, since nothing is left to wait for. It is for a voter to do, or
// else for the last copy.
func (s *State) deletedVoters(f Facts) []*api.Member {
	if !s.mayDecide(f) || !s.lacksOnlyPlan(f) || s.recovery.Damaged {
		return nil
	}
	deleted := slices.DeleteFunc(s.union(s.unlistedVoters(f), s.unlistedPromotees(f)...), func(v *api.Member) bool {
		a := s.recovery.answers[v.Replica]
		return s.IsGivenUp(v.Replica) || a != nil && !a.Absent
	})
	group := s.newestGroup(f)
	left := func(v *api.Member) bool { return !s.IsGivenUp(v.Replica) && !contains(deleted, v.Replica) }
	mayBeLast := group.GetRemoved().GetReplica() == s.self || s.isOnlyMemberLeft(f)
	if contains(group.Voting(), s.self) || mayBeLast && !slices.ContainsFunc(group.Voters, left) {
		return deleted
	}
	return nil
}

// mustFetch reports whether a replica that is no voter may alone have committed entries. One that has just been removed
// voted until then, so one old disk is enough for that. With a learner it takes a majority of old copies, or half of
// the voters given up.
func (s *State) mustFetch(a *wire.RejoinAnswer, f Facts) bool {
	group := s.newestGroup(f)
	voters := group.Voting()
	// A demoted voter goes on alone once all the others are given up, so it too must first reach the newest group.
	votes := contains(voters, s.self) || group.GetDemoted() == s.self && s.givenUpAmong(voters) == len(voters)
	if a.GetUnled() == nil || s.phase != Recovering || !votes && !s.isLastCopy(f) ||
		!later(f.Last, s.target()).Before(PositionOf(a.Unled)) {
		return false
	}
	if contains(voters, a.From) || a.From == group.Demoted && s.mayHaveCountedDemoted(f) {
		return true // A tie-break lets it help to commit entries before it has applied its promotion.
	}
	return a.From == group.Removed.GetReplica() || s.unwitnessed(f) || 2*s.givenUpAmong(voters) >= len(voters)
}

// toFetchFrom returns the replica whose entries this one must fetch before it goes on, or 0. It
// names none while a voter that is up has yet to answer, since that one may have them too.
func (s *State) toFetchFrom(f Facts) (lender api.ReplicaID) {
	if s.phase != Recovering {
		return 0
	}
	for _, m := range s.unanswered(f) {
		switch a := s.recovery.answers[m.Replica]; {
		case s.mustFetch(a, f):
			lender = m.Replica
		case !f.Down(m.Node) && !s.discounts(m.Replica):
			return 0
		}
	}
	return lender
}

// forgetLost drops what an unwitnessed recovery has heard, if some of that came from a node that has died and been
// given up since. The group that it showed may be of no other disk, and nobody would ever go on by it.
func (s *State) forgetLost(f Facts) {
	lost := func(m *api.Member) bool { return f.Lost(m.Node) && f.Down(m.Node) }
	if s.phase == Recovering && !f.PlanMayBeOld && slices.ContainsFunc(s.recovery.met, lost) && s.unwitnessed(f) {
		s.recovery.met = slices.DeleteFunc(s.recovery.met, lost)
		s.forgetAnswers()
	}
}

// noteMet notes who has sent a question or an answer. It is asked while the recovery is unwitnessed, since it may be of
// a group that no other disk remembers.
func (s *State) noteMet(other *api.Member) {
	if s.recovery != nil && !isStandIn(other.Replica) {
		s.recovery.met = s.union(s.recovery.met, other)
	}
}
