package rejoin

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A majority of old copies may have forgotten more than entries: that it promoted other replicas, or handed
// the shard on altogether. No voter that it knows of need remember that. But the catalog made every member, so
// a replica that is in such doubt goes on only by the latest catalog, and only once every member there has answered.

// inDoubt reports whether a majority of the voters that are left may be old copies, or are no longer there to say.
func (s *State) inDoubt(f Facts) bool {
	group := s.NewestGroup(f)
	return s.doubtful(group)+len(s.droppedVoters(f)) > (len(group.Voting())-s.givenUpAmong(group.Voting()))/2
}

// droppedVoters returns the other voters that the catalog has dropped, although no log that has been heard of removes them.
func (s *State) droppedVoters(f Facts) []*api.Member {
	group := s.NewestGroup(f)
	return slices.DeleteFunc(slices.Clone(group.GetVoters()), func(v *api.Member) bool {
		for _, c := range s.recovery.changes {
			if slices.Contains(c.Removed, v.Replica) {
				return true
			}
		}
		return v.Replica == s.self || s.IsGivenUp(v.Replica) || !dropped(f.Plan, v, group.PlacementVersion)
	})
}

// Forgotten returns the voters whose removal every member has forgotten, so that all its copies were set back. They have been
// deleted, and the caller must give them up. That takes no operator, since nothing is left to wait for.
func (s *State) Forgotten(f Facts) []*api.Member {
	if !s.NeedsLatestPlan(f) || f.PlanMayBeOld || s.recovery.Damaged || !contains(f.Plan.GetMembers(), s.self) {
		return nil
	}
	for _, m := range f.Plan.Members {
		if a := s.recovery.answers[m.Replica]; m.Replica != s.self && !s.IsGivenUp(m.Replica) && (a == nil || a.Damaged) {
			return nil
		}
	}
	// If no voter would be left, the catalog is to list those again whose disks still have them.
	if voters := s.NewestGroup(f).GetVoters(); len(s.droppedVoters(f))+s.givenUpAmong(voters) == len(voters) {
		return nil
	}
	return s.droppedVoters(f)
}

// doubtful counts the voters whose disks may be old copies.
func (s *State) doubtful(group *wire.Group) (count int) {
	for _, v := range group.Voting() {
		if a := s.recovery.answers[v.Replica]; a != nil && !a.Current || v.Replica == s.self && !s.recovery.Current {
			count++
		}
	}
	return count
}

// NeedsLatestPlan reports whether a replica is in doubt, and lacks nothing but to know that its plan is the latest.
func (s *State) NeedsLatestPlan(f Facts) bool {
	return s.phase == Recovering && s.inDoubt(f) && len(s.unanswered(f)) == 0
}

// maybePromoted returns the members that a majority in doubt may have promoted, and forgotten.
func (s *State) maybePromoted(f Facts, group *wire.Group) []*api.Member {
	if !s.inDoubt(f) || f.Plan.GetVersion() < group.GetPlacementVersion() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(f.Plan.GetMembers()), func(m *api.Member) bool {
		return contains(group.Voters, m.Replica) || slices.Contains(group.Former, m.Replica)
	})
}

// onlyLearnerHas reports whether an answer shows entries that may be committed, and that every voter has lost. That takes a majority
// of old copies, or half of the voters given up. Going on without them would lose writes, and leave the learner with another log.
func (s *State) onlyLearnerHas(a *wire.RejoinAnswer, f Facts) bool {
	voters := s.NewestGroup(f).Voting()
	mayBeLost := s.inDoubt(f) || 2*s.givenUpAmong(voters) >= len(voters)
	return a.GetLearned() != nil && later(f.Last, s.target()).Before(Position{a.Learned.Term, a.Learned.Index}) && mayBeLost
}

// ToFetchFrom returns a learner whose entries this replica must fetch before it goes on, or 0. It
// names none while a voter has yet to answer, since that one may have them too.
func (s *State) ToFetchFrom(f Facts) (learner api.ReplicaID) {
	if s.phase != Recovering {
		return 0
	}
	for _, m := range s.unanswered(f) {
		if s.onlyLearnerHas(s.recovery.answers[m.Replica], f) && !f.Down(m.Node) {
			learner = m.Replica
		} else if !f.Down(m.Node) {
			return 0
		}
	}
	return learner
}
