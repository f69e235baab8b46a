package rejoin

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A majority of old copies may have forgotten more than entries: that it promoted other replicas, or handed the shard
// on altogether. No voter that it knows of need remember that, be it one of one. But the catalog made every member, so
// a replica that is in such doubt goes on only by the latest catalog, and only once every member there has answered.

// inDoubt reports whether most voters of the newest group known may be old copies, or are no longer there to say. So is one that knows of no group,
// or that has a disputed give-up, since its own history may have been abandoned.
func (s *State) inDoubt(f Facts) bool {
	if s.phase != Recovering {
		return s.phase == CatchingUp && s.recovery.doubted
	}
	group, doubtful := s.NewestGroup(f), s.doubtful(f)
	return group.IsMajority(group.Voting(), doubtful) || len(group.Voting()) == 0 || f.Plan.GetId() != api.CatalogShard && len(s.disputed(f.Plan)) > 0
}

// doubtful returns a test of whether a voter may be an old copy, or is no longer there to say.
func (s *State) doubtful(f Facts) func(api.ReplicaID) bool {
	dropped := s.unlistedVoters(f)
	return func(id api.ReplicaID) bool { return s.mayBeOld(id, f) || s.IsGivenUp(id) || contains(dropped, id) }
}

// MayDecide reports whether a replica that is in doubt may act on its answers. It needs the latest plan for that.
// It also takes its disk to be the one that its node stopped with, which a copy that has yet to catch up must not do.
func (s *State) MayDecide(f Facts) bool {
	return !f.PlanMayBeOld && (!f.Copied || s.recovery != nil && s.recovery.Current) && !s.leansOnCopy(f)
}

// LacksOnlyPlan reports whether a replica is in doubt and has its answers. It goes on once it may decide.
func (s *State) LacksOnlyPlan(f Facts) bool { return s.hasAnswers(f) && s.inDoubt(f) || s.MayFound(f) }

// mayBeOld reports whether a replica's disk may have forgotten something that no log makes up for. It has not once some log reaches its recovery target.
func (s *State) mayBeOld(replica api.ReplicaID, f Facts) bool {
	disk := s.recovery.Disk
	if a := s.recovery.answers[replica]; a != nil {
		disk = Disk{Current: a.Current, Target: a.Target}
	} else if replica != s.self {
		return false
	}
	furthest := f.Last // Only a voter's log is sure to stay in the target.
	for _, v := range s.NewestGroup(f).Voting() {
		furthest = later(furthest, reported(s.recovery.answers[v.Replica]))
	}
	return !disk.Current && (disk.Target == nil || furthest.Before(positionOf(disk.Target)))
}

func positionOf(end *wire.LogEnd) Position { return Position{end.GetTerm(), end.GetIndex()} }

// mayHaveForgottenPromotion reports whether a demoted voter must be asked after all. A majority that may all be
// old copies may have promoted it again, or have been given up in its presence, and only it would remember.
func (s *State) mayHaveForgottenPromotion(f Facts) bool {
	group, doubtful := s.NewestGroup(f), 0
	if group.GetDemoted() == 0 || s.recovery == nil {
		return false
	}
	for _, v := range group.Voting() {
		if s.mayBeOld(v.Replica, f) {
			doubtful++
		}
	}
	return doubtful > len(group.Voting())/2
}

// maybePromoted returns the members that a majority in doubt may have promoted, and forgotten. That cannot be one which the log has removed.
func (s *State) maybePromoted(f Facts) []*api.Member {
	if !s.inDoubt(f) {
		return nil
	}
	group := s.NewestGroup(f)
	return slices.DeleteFunc(slices.Clone(f.Plan.GetMembers()), func(m *api.Member) bool {
		return contains(group.Voters, m.Replica) || (m.Leaving || m.Recalled) && slices.Contains(group.Former, m.Replica)
	})
}

// maybeAhead returns the voters that the catalog has dropped, though no log shows their removal to be sealed.
// In doubt all those logs may be old, and such a voter's own the latest.
func (s *State) maybeAhead(f Facts) []*api.Member {
	if !s.inDoubt(f) {
		return nil
	}
	ahead, group := s.union(s.unlistedVoters(f), s.unlistedPromotees(f)...), s.NewestGroup(f)
	if m := group.GetRemoved(); m != nil && dropped(f.Plan, m, group.PlacementVersion) {
		ahead = s.union(ahead, m)
	}
	return slices.DeleteFunc(ahead, func(m *api.Member) bool { return f.Lost(m.Node) })
}

// standIn marks an id that stands for whatever replica of the shard a node has. No replica has such an id.
const standIn api.ReplicaID = 1 << 61

// IsStandIn reports whether a question is for whatever replica the node has.
func IsStandIn(id api.ReplicaID) bool { return id&standIn != 0 }

// StoodFor returns the last replica that the node of a stand-in is known to have had.
func StoodFor(id api.ReplicaID) api.ReplicaID { return id &^ standIn }

// maybeHandedTo returns the nodes that a replica in doubt asks for whatever they have: those that have lost a member since the newest group known.
// The shard may have been through several groups since. One of those may be all that is left of its later writes, and neither this group nor the plan names it.
// A node that is drained is awaited too. Otherwise its group could start a moment later, and go on beside this one.
func (s *State) maybeHandedTo(f Facts) (asked []*api.Member) {
	if s.phase != Recovering || !s.inDoubt(f) {
		return nil
	}
	group := s.NewestGroup(f)
	// A plan has only the last removal from each node, so any of them may have held a replica that is disputed.
	dispute := slices.ContainsFunc(s.disputed(f.Plan), func(id api.ReplicaID) bool { return !contains(f.Plan.Members, id) })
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
		if s.IsDisputed(m.Replica, f.Plan) && !f.Lost(m.Node) {
			asked = append(asked, &api.Member{Replica: standIn | m.Replica, Node: m.Node})
		}
	}
	return asked
}

// IsWrittenOff reports whether a replica is given up, and the catalog has not lost that word. It has if a later plan
// does not record it. The history in which the word was given may then have been abandoned, and that replica may have served since. So it is asked like a former member.
// The catalog's own replicas hear the word before any plan has it, so for them only an era that does not count it shows that.
func (s *State) IsWrittenOff(replica api.ReplicaID, plan *api.Shard) bool {
	given := s.vector.of(replica).GetNonce()
	passed := plan.GetVersion() > given
	if plan.GetId() == api.CatalogShard {
		passed = slices.ContainsFunc(plan.Eras, func(e *api.Era) bool { return e.First > given }) && shard.Era(plan.Version) < s.CountGivenUp()
	}
	return s.IsGivenUp(replica) && (!passed || recordsGiveUp(plan, replica))
}

func recordsGiveUp(plan *api.Shard, replica api.ReplicaID) bool {
	marked := func(m *api.Member) bool { return m.Replica == replica && m.GivenUp }
	return slices.ContainsFunc(plan.GetMembers(), marked) || slices.Contains(plan.GetWrittenOff(), replica)
}

// Unrecorded returns the replicas that are given up, though a plan does not say so.
func (s *State) Unrecorded(plan *api.Shard) (ids []api.ReplicaID) {
	for _, i := range s.vector {
		if i.Number == givenUp && !IsStandIn(i.Replica) && !recordsGiveUp(plan, i.Replica) {
			ids = append(ids, i.Replica)
		}
	}
	return ids
}

func (s *State) disputed(plan *api.Shard) []api.ReplicaID {
	return slices.DeleteFunc(s.Unrecorded(plan), func(id api.ReplicaID) bool { return !s.IsDisputed(id, plan) })
}

// LacksGiveUpAfter reports whether another's vector has a give-up that is news, and was given under a later version of the catalog.
func (s *State) LacksGiveUpAfter(theirs []*wire.Incarnation, version uint64) bool {
	return slices.ContainsFunc(theirs, func(i *wire.Incarnation) bool {
		return i.Number == givenUp && i.Nonce > version && !s.IsGivenUp(i.Replica)
	})
}

// IsDisputed reports whether a replica is given up by a word that the catalog has lost.
func (s *State) IsDisputed(replica api.ReplicaID, plan *api.Shard) bool {
	return s.IsGivenUp(replica) && !s.IsWrittenOff(replica, plan)
}

// heardLearners returns the replicas without a vote that have answered one in doubt. One that the plan has dropped may be the latest copy all the same.
func (s *State) heardLearners(f Facts) []*api.Member {
	if !s.inDoubt(f) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.recovery.met), func(m *api.Member) bool { return s.recovery.answers[m.Replica].GetUnled() == nil })
}

// FindsNoCopy reports whether all have answered, and none has anything of the shard. The replica then does not go on, for it would pass for current.
func (s *State) FindsNoCopy(f Facts) bool { return s.heardAll(f) && s.NewestGroup(f).GetIndex() == 0 }

// MayFound reports whether this is the one replica that may begin such a shard anew, as from a backup of its first state.
func (s *State) MayFound(f Facts) bool {
	earlier := func(m *api.Member) bool { return m.Replica < s.self && !s.IsGivenUp(m.Replica) }
	return f.Derived && s.FindsNoCopy(f) && contains(f.Plan.GetMembers(), s.self) && !slices.ContainsFunc(f.Plan.GetMembers(), earlier)
}

// Answerers returns the nodes whose answers a recovering replica goes by.
func (s *State) Answerers(f Facts) (nodes []api.NodeID) {
	for _, v := range s.voters(f) {
		if s.recovery.answers[v.Replica] != nil {
			nodes = append(nodes, v.Node)
		}
	}
	return nodes
}

// unlistedVoters returns the other voters that the catalog has dropped.
func (s *State) unlistedVoters(f Facts) []*api.Member {
	group := s.NewestGroup(f)
	return slices.DeleteFunc(slices.Clone(group.Voting()), func(v *api.Member) bool {
		return v.Replica == s.self || !dropped(f.Plan, v, group.PlacementVersion)
	})
}

// unlistedPromotees returns those that the catalog has dropped, and that a voter's log is about to promote.
func (s *State) unlistedPromotees(f Facts) (promotees []*api.Member) {
	for _, v := range s.NewestGroup(f).Voting() {
		for _, p := range s.recovery.changes[v.Replica].Promoted {
			if dropped(f.Plan, p.Member, p.PlacementVersion) {
				promotees = s.union(promotees, p.Member)
			}
		}
	}
	return promotees
}

// Deleted returns the voters that the caller must give up. Every commit of their removal has been set back, and their nodes
// have deleted them. That takes no operator, since nothing is left to wait for. It is for a voter to do, or else for one that has only just been removed.
func (s *State) Deleted(f Facts) []*api.Member {
	if !s.MayDecide(f) || !s.LacksOnlyPlan(f) || s.recovery.Damaged {
		return nil
	}
	deleted := slices.DeleteFunc(s.union(s.unlistedVoters(f), s.unlistedPromotees(f)...), func(v *api.Member) bool {
		a := s.recovery.answers[v.Replica]
		return s.IsGivenUp(v.Replica) || a != nil && !a.Absent
	})
	group := s.NewestGroup(f)
	left := func(v *api.Member) bool { return !s.IsGivenUp(v.Replica) && !contains(deleted, v.Replica) }
	if contains(group.Voting(), s.self) || group.GetRemoved().GetReplica() == s.self && !slices.ContainsFunc(group.Voters, left) {
		return deleted
	}
	return nil
}

// mustFetch reports whether a replica that is no voter may alone have committed entries. One that has just been removed voted
// until then, so one old disk is enough for that. With a learner it takes a majority of old copies, or half of the voters given up.
func (s *State) mustFetch(a *wire.RejoinAnswer, f Facts) bool {
	group := s.NewestGroup(f)
	voters := group.Voting()
	// A demoted voter goes on alone once all the others are given up, so it too must first reach the newest group.
	votes := contains(voters, s.self) || group.GetDemoted() == s.self && s.givenUpAmong(voters) == len(voters)
	if a.GetUnled() == nil || s.phase != Recovering || !votes || !later(f.Last, s.target()).Before(positionOf(a.Unled)) {
		return false
	}
	return a.From == group.Removed.GetReplica() || s.inDoubt(f) || 2*s.givenUpAmong(voters) >= len(voters)
}

// ToFetchFrom returns the replica whose entries this one must fetch before it goes on, or 0. It
// names none while a voter that is up has yet to answer, since that one may have them too.
func (s *State) ToFetchFrom(f Facts) (lender api.ReplicaID) {
	if s.phase != Recovering {
		return 0
	}
	for _, m := range s.unanswered(f) {
		switch a := s.recovery.answers[m.Replica]; {
		case s.mustFetch(a, f):
			lender = m.Replica
		case !f.Down(m.Node) && !s.Discounts(m.Replica):
			return 0
		}
	}
	return lender
}

// ForgetLost drops what a replica in doubt has heard, if some of that came from a node that has died and been given up since.
// The group that it showed may be of no other disk, and nobody would ever go on by it.
func (s *State) ForgetLost(f Facts) {
	lost := func(m *api.Member) bool { return f.Lost(m.Node) && f.Down(m.Node) }
	if s.phase == Recovering && !f.PlanMayBeOld && slices.ContainsFunc(s.recovery.met, lost) && s.inDoubt(f) {
		s.recovery.met = slices.DeleteFunc(s.recovery.met, lost)
		s.forgetAnswers()
	}
}

// Met notes who has sent a question or an answer. It is asked while this replica is in doubt, since it may be of a group that no other disk remembers.
func (s *State) Met(other *api.Member) {
	if s.recovery != nil && !IsStandIn(other.Replica) {
		s.recovery.met = s.union(s.recovery.met, other)
	}
}
