package rejoin

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A replica is stranded if the group in its log can never elect a leader, because too many of its voters have been
// given up, or dropped by the catalog. Mostly a later group exists, whose leader will bring it up to date. If there is
// none, only a recovery can find out what is left, and name whatever is missing to an operator.

// strandedFor is how long a replica waits for a leader, while all the shard's nodes are up, before it recovers again.
const strandedFor = 10 * time.Second

// stranding is what a Machine remembers of that.
type stranding struct {
	// recoverAt is 0 unless the replica has been stranded at each campaign since strandedFor before it.
	recoverAt time.Duration
	// last is where the log ended then. It moves only if some leader has spoken.
	last Position
	// triedUnder is the version of the plan by which it last recovered for this reason. Another try would end the same.
	triedUnder uint64
}

// RecoverIfStranded must be called before each campaign. It reports whether the replica has begun to recover instead.
func (m *Machine) RecoverIfStranded() bool {
	s, plan, now := &m.stranding, m.listing(), m.node.Now()
	switch {
	case !m.isStranded() || plan.GetVersion() == s.triedUnder:
		s.recoverAt = 0
	case s.recoverAt == 0 || s.last != m.log.Last():
		s.recoverAt, s.last = now+strandedFor, m.log.Last()
	case now >= s.recoverAt:
		m.logger.Warn("too few voters are left to elect a leader, so this replica asks the shard's members what they have")
		s.recoverAt, s.triedUnder = 0, plan.GetVersion()
		m.RecoverAgain()
		return true
	}
	return false
}

// isStranded is false while a member's node is down. A recovery would wait for that one, whereas this replica's vote
// may be all that the others need.
func (m *Machine) isStranded() bool {
	group, plan := m.log.Applied().Group, m.listing()
	down := func(member *api.Member) bool { return m.node.Peer(member.Node).Down }
	if group.Index == 0 || !contains(plan.GetMembers(), m.self) || plan.Version < group.PlacementVersion ||
		slices.ContainsFunc(m.WithoutGivenUp(plan.Members), down) {
		return false
	}
	return !group.IsMajority(m.VotersOf(group), func(id api.ReplicaID) bool { return contains(plan.Members, id) })
}

// isLastCopy reports whether a replica without a vote is to go on alone, since an operator has given every voter up.
// It has missed its promotion, or has applied its removal.
//
// Two such replicas could each lead. So the latest plan must name just this one: every other member is given up, or has
// yet to join. If two are left, the operator chooses by giving one up. model/lastcopy.pml checks the rule.
func (s *State) isLastCopy(f Facts) bool {
	voters := len(s.VotersOf(f.Group)) + len(s.VotersOf(s.newestGroup(f)))
	return voters == 0 && !s.recovery.Damaged && s.isOnlyMemberLeft(f)
}

// isOnlyMemberLeft reports whether this replica holds something, and the plan has no other member that could.
func (s *State) isOnlyMemberLeft(f Facts) bool {
	if f.Group.GetIndex() == 0 {
		return false
	}
	left := slices.DeleteFunc(slices.Clone(f.Plan.GetMembers()), func(m *api.Member) bool {
		return s.IsGivenUp(m.Replica) || slices.Contains(f.Plan.Joining, m.Replica)
	})
	return len(left) == 1 && left[0].Replica == s.self
}
