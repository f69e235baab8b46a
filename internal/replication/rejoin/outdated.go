package rejoin

import (
	"maps"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A group may go on changing while a replica recovers. Say that A is on an old disk, and only B has the writes that A
// has forgotten. D answers A as an empty learner. B then brings D up to date, and leaves. By the new group A needs only
// D's answer, but the one that it holds says nothing of those writes.
//
// So news of a change excuses a voter only together with answers from after that change, and a voter's departure never
// lowers the target. model/drains.pml checks these rules.

// mustAskAgain reports whether the answers would be enough, but may be outdated. It must be asked before advance.
func (s *State) mustAskAgain(f Facts) bool { return s.heardAll(f) && s.answersMayBeOutdated(f) }

// answersMayBeOutdated reports whether the answers may all be from before a change by which they are counted.
func (s *State) answersMayBeOutdated(f Facts) bool {
	return s.groupMayBeLater(f) || s.planMayBeLater(f)
}

// groupMayBeLater reports whether the newest group was unknown when the replica asked, and is in no log that sets the
// target.
func (s *State) groupMayBeLater(f Facts) bool {
	index := s.newestGroup(f).GetIndex()
	known := max(f.Group.GetIndex(), s.recovery.knownGroup, 1) // No answer is older than the first group.
	shows := func(v *api.Member) bool {
		a := s.recovery.answers[v.Replica]
		return a.GetUnled() == nil && a.GetGroup().GetIndex() >= index
	}
	return index > known && !slices.ContainsFunc(s.voters(f), shows)
}

// planMayBeLater reports whether a plan that was unknown when the replica asked has dropped one that may have voted.
func (s *State) planMayBeLater(f Facts) bool {
	if f.Plan.GetVersion() <= s.recovery.knownPlan {
		return false
	}
	group := s.newestGroup(f)
	removed := group.GetRemoved()
	return len(s.unlistedVoters(f))+len(s.unlistedPromotees(f)) > 0 ||
		removed != nil && removed.Replica != s.self && dropped(f.Plan, removed, group.PlacementVersion)
}

// askAgain voids the answers, and keeps the newest group and plan. It renumbers the incarnation, since an answer that is
// still on its way could not otherwise be told from a new one.
func (s *State) askAgain(f Facts) {
	s.recovery.knownGroup, s.recovery.knownPlan = s.newestGroup(f).GetIndex(), f.Plan.GetVersion()
	s.outbid(s.vector.of(s.self).Number)
}

// dropAnswersOfNonVoters keeps the answer of a voter that has left only until this log has reached it. Any later leader
// brings it that far, since the seal of a removal comes after all that the voter has reported.
func (s *State) dropAnswersOfNonVoters(f Facts) {
	r, voters := s.recovery, s.voters(f)
	r.counted = s.union(r.counted, voters...)
	maps.DeleteFunc(r.answers, func(from api.ReplicaID, a *wire.RejoinAnswer) bool {
		awaited := contains(r.counted, from) && f.Last.Before(reported(a))
		return !contains(voters, from) && !awaited
	})
}

// targetMayBeLost reports whether a replica without a leader has its target from a voter that has left. After a restore
// of the others no log may reach that. New answers will tell, but not while a voter is down: the replica would wait for
// that one, whereas its vote may be all that the others need.
func (s *State) targetMayBeLost(f Facts) bool {
	if s.phase != CatchingUp || f.Led {
		return false
	}
	furthest := later(f.Last, s.recovery.floor)
	for _, v := range s.WithoutGivenUp(s.voters(f)) {
		if f.Down(v.Node) {
			return false
		}
		furthest = later(furthest, reported(s.recovery.answers[v.Replica]))
	}
	return slices.ContainsFunc(s.recovery.counted, func(v *api.Member) bool {
		return furthest.Before(reported(s.recovery.answers[v.Replica]))
	})
}

func (m *Machine) recoverIfTargetMayBeLost() {
	if m.targetMayBeLost(m.facts()) {
		m.RecoverAgain()
	}
}
