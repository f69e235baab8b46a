package rejoin

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Phase is how far a replica may take part in its group.
type Phase int

// A replica goes from Recovering through CatchingUp to Normal, and may end in either of the last two.
const (
	Recovering Phase = iota
	CatchingUp
	Normal
	// Superseded means that another process has recovered from a copy of this replica.
	Superseded
	// GivenUp means that an operator has declared this replica lost.
	GivenUp
)

func (p Phase) String() string {
	return [...]string{"recovering", "catching up", "normal", "superseded", "given up"}[p]
}

// Position is a place in a Raft log.
type Position struct {
	Term  api.Term
	Index uint64
}

// Before reports whether a log that ends at p is less up to date than one that ends at q.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// State is one replica's part in the rule.
type State struct {
	self   api.ReplicaID
	phase  Phase
	vector vector
	// hash and givenUps follow from the vector.
	hash, givenUps uint64
	// recovery is nil unless the phase is Recovering or CatchingUp.
	recovery *recovery
	// lastCopy holds this replica, if its last recovery found that it is to lead a group with no voter left.
	lastCopy []*api.Member
}

// resume returns the state of a replica that is known to have forgotten nothing.
func resume(self api.ReplicaID, stored []*wire.Incarnation) *State {
	s := &State{self: self, phase: Normal}
	s.setVector(stored)
	if s.IsGivenUp(self) {
		s.phase = GivenUp
	}
	return s
}

// Disk is what a replica knows about its own disk.
type Disk struct {
	// Current says that it is no old copy, so that nothing is lost that the replica does not know of.
	Current bool
	// Damaged says that the replica knows that it has lost something.
	Damaged bool
	// FormerEnd is where its log ended then, if it is sure of that and of its vote.
	FormerEnd *wire.LogEnd
	// Target is a recovery target that it has had, if the disk has not gone back since. It covers all that an old copy
	// has forgotten.
	Target *wire.LogEnd
}

// Start says what a replica knows when it begins to recover.
type Start struct {
	// Nonce is random. It tells this incarnation from any other with the same number.
	Nonce uint64
	// Clock is the time, in any unit. Nothing but liveness leans on it.
	Clock uint64
	// Address is where this process listens.
	Address string
	Disk
	// TargetHolds says that the disk's target covers its damage too, and that the last recovery ended only with its
	// process.
	TargetHolds bool
	// Changes are those of the group that its log holds, and that it will not apply by itself.
	Changes Changes
	// PlanVersion is that of the shard in its node's view.
	PlanVersion uint64
}

// recover begins a new incarnation.
func (s *State) recover(start Start) {
	if s.phase == GivenUp {
		return
	}
	s.phase, s.lastCopy = Recovering, nil
	s.recovery = &recovery{
		Start: start, knownPlan: start.PlanVersion, answers: map[api.ReplicaID]*wire.RejoinAnswer{},
		discounted: map[api.ReplicaID]*wire.RejoinAnswer{}, changes: map[api.ReplicaID]Changes{s.self: start.Changes},
	}
	// A disk that may be old has forgotten later incarnations, and so may all the others. Were one of those to
	// turn up again with a higher number, it would supersede this one. A disk that is current is to notice any such.
	last := s.vector.of(s.self).GetNumber()
	if !start.Current && start.Target == nil {
		last = max(last, start.Clock)
	}
	s.outbid(last)
}

// outbid numbers this incarnation above another. The answers so far did not fence that one.
func (s *State) outbid(other uint64) {
	r := s.recovery
	s.setVector(s.vector.with(&wire.Incarnation{Replica: s.self, Number: other + 1, Nonce: r.Nonce, Address: r.Address}))
	clear(r.answers)
}

// Phase returns the present phase.
func (s *State) Phase() Phase { return s.phase }

// InRaft reports whether the replica may vote, acknowledge and confirm.
func (s *State) InRaft() bool { return s.phase == CatchingUp || s.phase == Normal }

// Vector returns the crash vector, which must not be changed.
func (s *State) Vector() []*wire.Incarnation { return s.vector }

// Hash stands for the vector in messages.
func (s *State) Hash() uint64 { return s.hash }

// IsGivenUp reports whether an operator has declared a replica lost.
func (s *State) IsGivenUp(replica api.ReplicaID) bool {
	return s.vector.of(replica).GetNumber() == givenUp
}

// CountGivenUp returns how many of the shard's replicas have ever been given up.
func (s *State) CountGivenUp() uint64 { return s.givenUps }

// MayHaveForgotten reports whether more replicas have begun a new incarnation since an earlier vector than the
// rule makes up for. One old disk is caught up by the others. Two may have been all that held an entry.
func (s *State) MayHaveForgotten(since []*wire.Incarnation, group *wire.Group) bool {
	renewed := 0
	for _, i := range s.vector {
		if compare(i, vector(since).of(i.Replica)) != 0 {
			renewed++
		}
	}
	return renewed >= min(2, len(group.GetVoters()))
}

// merge takes in another replica's vector, and returns the replicas of which it had a later incarnation.
// The caller must forget what their earlier incarnations have said, unless that has already counted.
func (s *State) merge(from api.ReplicaID, theirs []*wire.Incarnation) (fenced []api.ReplicaID) {
	if s.IsGivenUp(from) {
		return nil // Two sides of a partition that were each given up would otherwise end each other.
	}
	for _, i := range theirs {
		if s.learn(i) {
			fenced = append(fenced, i.Replica)
		}
	}
	return fenced
}

// markGivenUp enters a give-up in the vector, and reports whether that is news. The version
// is that of the shard in the catalog. Whoever goes without the replica's answer must know at least that one.
func (s *State) markGivenUp(replica api.ReplicaID, placementVersion uint64) bool {
	return !s.IsGivenUp(replica) && s.learn(&wire.Incarnation{Replica: replica, Number: givenUp, Nonce: placementVersion})
}

// mustRecover reports whether a replica has to recover because voters were given up. The rest then make up the group,
// which is a change that no log has decided. That is harmless only if a majority is as large as before.
// One that is catching up may have a target that nobody can bring it up to any more.
// And the rest may be too few, if some of them were deleted in a history that a restore has undone.
func (s *State) mustRecover(f Facts, unapplied Changes) bool {
	voters := f.Group.Voting()
	left := len(voters) - s.givenUpAmong(voters)
	return s.phase == CatchingUp || left/2 < len(voters)/2 ||
		len(unapplied.Promoted)+len(unapplied.Removed)+len(s.unlistedVoters(f)) > 0
}

func (s *State) givenUpAmong(members []*api.Member) (count int) {
	for _, m := range members {
		if s.IsGivenUp(m.Replica) {
			count++
		}
	}
	return count
}

func (s *State) learn(i *wire.Incarnation) (news bool) {
	if compare(i, s.vector.of(i.Replica)) <= 0 {
		return false
	}
	s.setVector(s.vector.with(i.CloneVT()))
	switch {
	case i.Replica != s.self:
		s.forgetAnswers()
	case i.Number == givenUp:
		s.phase, s.recovery = GivenUp, nil
	case s.phase == Recovering:
		s.recovery.Current, s.recovery.Target = false, nil
		s.outbid(i.Number)
	default:
		s.phase, s.recovery = Superseded, nil
	}
	return true
}

// forgetAnswers drops the answer of an incarnation that has been fenced. It may have come from a hung process that knew
// nothing of recent times. The others go too, since their senders may have gone on with that incarnation since they
// answered. The newest group goes with them, since no log that is left may reach it. Once the answers have been acted
// on they stay, as the recovery target.
func (s *State) forgetAnswers() {
	if s.phase == Recovering {
		clear(s.recovery.answers)
		s.recovery.group = nil
	}
}

func (s *State) setVector(v vector) { s.vector, s.hash, s.givenUps = v, v.hash(), v.countGivenUp() }
