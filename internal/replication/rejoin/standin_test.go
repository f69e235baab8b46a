package rejoin

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The first group hears of a later one, whose only disk is then given up. While that disk may still speak, its group
// may have the last writes.
func TestTheGroupOfANodeThatIsGivenUpIsForgotten(t *testing.T) {
	first, later := &wire.Group{Voters: []*api.Member{{Replica: 1, Node: 1}}, Index: 1}, &wire.Group{Voters: []*api.Member{{Replica: 2, Node: 2}}, Index: 9}
	for name, c := range map[string]struct{ lost, down, planMayBeOld, forgets bool }{
		"is dead and given up":           {true, true, false, true},
		"is only silent":                 {false, true, false, false},
		"runs, though the view lacks it": {true, false, false, false},
		"only an old view lacks":         {true, true, true, false},
	} {
		f := Facts{
			Node: 1, Group: first, Plan: &api.Shard{Members: []*api.Member{{Replica: 3, Node: 3}}, Version: 9}, PlanMayBeOld: c.planMayBeOld,
			Lost: func(node api.NodeID) bool { return c.lost && node == 2 }, Down: func(node api.NodeID) bool { return c.down && node == 2 },
		}
		s := resume(1, nil)
		s.recover(Start{})
		s.noteMet(later.Voters[0])
		if s.answered(&wire.RejoinAnswer{From: 2, Vector: s.Vector(), Group: later}, f); s.newestGroup(f).Index != later.Index {
			t.Fatalf("it has not heard of the group of a node that %s", name)
		}
		if s.forgetLost(f); (s.newestGroup(f).Index == first.Index) != c.forgets {
			t.Errorf("it forgets the group of a node that %s: %t", name, !c.forgets)
		}
	}
}

// The plan may note a removal under a later version than the log made it by.
func TestANodeIsNotAwaitedForAReplicaThatIsKnownToHaveGone(t *testing.T) {
	self, gone := &api.Member{Replica: 1, Node: 1}, &api.Member{Replica: 2, Node: 2}
	for name, c := range map[string]struct {
		group                    *wire.Group
		givenUp, marked, awaited bool
	}{
		"a voter":                   {&wire.Group{Voters: []*api.Member{self, gone}}, false, false, true},
		"one that is given up":      {&wire.Group{Voters: []*api.Member{self, gone}}, true, true, false},
		"one whose give-up is lost": {&wire.Group{Voters: []*api.Member{self, gone}}, true, false, true},
		"one that is removed":       {&wire.Group{Voters: []*api.Member{self}, Former: []api.ReplicaID{2}}, false, false, false},
		"one that it never knew":    {&wire.Group{Voters: []*api.Member{self}}, true, true, true},
	} {
		plan := &api.Shard{Members: []*api.Member{self}, Version: 9, Removals: []*api.Removal{{Replica: 2, Node: 2, Version: 8}}}
		if c.marked {
			plan.WrittenOff = []api.ReplicaID{2}
		}
		s := resume(1, nil)
		if s.recover(Start{}); c.givenUp {
			s.markGivenUp(2, 0)
		}
		if asked := s.maybeHandedTo(Facts{Node: 1, Group: c.group, Plan: plan, Lost: func(api.NodeID) bool { return false }}); (len(asked) > 0) != c.awaited {
			t.Errorf("for %s it awaits %v", name, asked)
		}
	}
}

// A node answers twice: for the replica that it has, and then that it has nothing else. The first may be lost.
func TestANodesReportThatItHasNothingElseFollowsItsReplicas(t *testing.T) {
	const self, kept = 5, 2
	f := Facts{
		Node: 1, Group: &wire.Group{}, Derived: true, Lost: func(api.NodeID) bool { return false }, Down: func(api.NodeID) bool { return false },
		Plan: &api.Shard{Members: []*api.Member{{Replica: self, Node: 1}}, Removals: []*api.Removal{{Replica: kept, Node: 2, Version: 3}}},
	}
	s := resume(self, nil)
	s.recover(Start{})
	if s.answered(&wire.RejoinAnswer{From: standIn | kept, Vector: s.Vector(), Absent: true, Holds: kept}, f); s.mayFound(f) {
		t.Error("the shard begins anew beside a replica")
	}
	if s.answered(&wire.RejoinAnswer{From: standIn | kept, Vector: s.Vector(), Absent: true}, f); !s.mayFound(f) {
		t.Error("the shard does not begin anew")
	}
}

// After a restore the catalog has dropped a voter that its group still needs. It reboots, and both other voters are
// current.
func TestADroppedVoterDoesNotWaitForALearnerThatIsDown(t *testing.T) {
	voters, learner := []*api.Member{{Replica: 1, Node: 1}, {Replica: 2, Node: 2}, {Replica: 3, Node: 3}}, &api.Member{Replica: 4, Node: 4}
	f := Facts{
		Node: 1, Group: &wire.Group{Voters: voters, Index: 1}, Plan: &api.Shard{Members: []*api.Member{voters[1], voters[2], learner}, Version: 9},
		Lost: func(api.NodeID) bool { return false }, Down: func(node api.NodeID) bool { return node == learner.Node },
	}
	s := resume(1, nil)
	s.recover(Start{})
	for _, v := range voters[1:] {
		s.answered(&wire.RejoinAnswer{From: v.Replica, Vector: s.Vector(), Current: true, Group: f.Group}, f)
	}
	if awaited := s.waitingFor(f); len(awaited) > 0 {
		t.Errorf("it waits for %v", awaited)
	}
}

// The node has been drained twice, so the plan has only the removal of its second replica. The abandoned group may have
// followed a later version than that.
func TestALostGiveUpStaysDisputedWhenItsNodeHasHadAnotherReplica(t *testing.T) {
	self := &api.Member{Replica: 1, Node: 1}
	plan := &api.Shard{Members: []*api.Member{self}, Version: 99, Removals: []*api.Removal{{Replica: 5, Node: 2, Version: 8}}}
	s := resume(1, nil)
	s.recover(Start{})
	s.markGivenUp(2, 50)
	group := &wire.Group{Voters: []*api.Member{self}, PlacementVersion: 50}
	if asked := s.maybeHandedTo(Facts{Node: 1, Group: group, Plan: plan, Lost: func(api.NodeID) bool { return false }}); len(asked) != 1 || !s.isDisputed(2, plan) {
		t.Errorf("it asks %v, and the give-up is disputed: %t", asked, s.isDisputed(2, plan))
	}
}

// One old disk and one that is given up are no majority of five.
func TestADisputedGiveUpAmongFiveRaisesADoubt(t *testing.T) {
	var five []*api.Member
	for id := range api.ReplicaID(5) {
		five = append(five, &api.Member{Replica: id + 1, Node: api.NodeID(id + 1)})
	}
	s := resume(1, nil)
	s.recover(Start{})
	s.markGivenUp(2, 50)
	f := Facts{Node: 1, Group: &wire.Group{Voters: five, Index: 1}, Plan: &api.Shard{Id: 2, Members: five, Version: 99}, Lost: func(api.NodeID) bool { return false }}
	if len(s.maybeHandedTo(f)) == 0 {
		t.Error("it does not ask the node that it takes for given up")
	}
}

// A later disk of the catalog told its plan to the others, and was then rolled back too. No view has that plan now.
// A node answers for a replica that it has never heard of only if the question names a later version than its view's.
func TestAReplicaDoesNotWaitForAMemberThatOnlyALostPlanLists(t *testing.T) {
	voters := []*api.Member{{Replica: 1, Node: 1}, {Replica: 2, Node: 2}, {Replica: 3, Node: 3}}
	unknown := &api.Member{Replica: 39, Node: 1}
	lost := &api.Shard{Id: api.CatalogShard, Members: []*api.Member{voters[1], voters[2], unknown}, Version: 31}
	const viewVersion = 10
	f := Facts{
		Node: 2, Group: &wire.Group{Voters: voters, Index: 1}, Plan: lost, PlanIsHearsay: true, PlanMayBeOld: true,
		Lost: func(api.NodeID) bool { return false }, Down: func(api.NodeID) bool { return false },
	}
	s := resume(2, nil)
	s.recover(Start{})
	for _, m := range s.toAsk(f) {
		if m != unknown {
			s.answered(&wire.RejoinAnswer{From: m.Replica, Vector: s.Vector(), Group: f.Group, Plan: lost}, f)
		} else if s.listedBy(f, m.Replica) > viewVersion {
			s.answered(&wire.RejoinAnswer{From: m.Replica, Vector: s.Vector(), Absent: true}, f)
		}
	}
	if awaited := s.waitingFor(f); len(awaited) > 0 {
		t.Errorf("it waits for %v", awaited)
	}
}

// A second restore has taken the adopted history from every disk. The copy that is left has recovered since.
func TestAnEmptyReplicaHeedsTheOnlyCopyThoughItHasAdoptedALostHistory(t *testing.T) {
	r := newRig(&api.Shard{Members: members("a")})
	r.fake.standing.Confirmed, r.fake.watched, r.meta.NormalIn = true, true, 0
	r.RecoverAgain()
	r.record.adoptHistory([]*wire.Restart{{Id: 8, Vector: []*wire.Incarnation{{Replica: 2, Number: 1, Nonce: 5}}}})
	r.ReceiveAnswer(2, &wire.RejoinAnswer{
		From: 2, To: r.self, Vector: r.vector, Current: true, LastTerm: 2, LastIndex: 5,
		Group: &wire.Group{Voters: members("ab"), Index: 1}, Lineage: &wire.Lineage{Nonces: []uint64{6}},
	})
	if r.phase == Recovering && r.recovery.answers[2] == nil {
		t.Error("it takes that copy for stale")
	}
}

// The silent member may have the adopted history.
func TestAnEmptyReplicaKeepsItsAdoptedHistoryWhileAMemberIsSilent(t *testing.T) {
	r := newRig(&api.Shard{Members: members("abc")})
	r.fake.standing.Confirmed, r.fake.watched, r.meta.NormalIn = true, true, 0
	r.RecoverAgain()
	r.record.adoptHistory([]*wire.Restart{{Id: 8, Vector: []*wire.Incarnation{{Replica: 2, Number: 1, Nonce: 5}}}})
	r.ReceiveAnswer(2, &wire.RejoinAnswer{
		From: 2, To: r.self, Vector: r.vector, LastTerm: 2, LastIndex: 5,
		Group: &wire.Group{Voters: members("abc"), Index: 1}, Lineage: &wire.Lineage{Nonces: []uint64{6}},
	})
	if r.recovery.answers[2] != nil {
		t.Error("it heeds the stale copy")
	}
}

// Until its removal is sealed, its vote may still count. It may have committed entries with the silent voter alone.
func TestAVoterThatHasJustBeenRemovedDoesNotPassForALearner(t *testing.T) {
	all := []*api.Member{{Replica: 1, Node: 1}, {Replica: 2, Node: 2}, {Replica: 3, Node: 3}, {Replica: 4, Node: 4}}
	f := Facts{
		Node: 1, Group: &wire.Group{Voters: all[:3], Index: 1}, Plan: &api.Shard{Members: all, Version: 9},
		Lost: func(api.NodeID) bool { return false }, Down: func(node api.NodeID) bool { return node == 2 },
	}
	s := resume(1, nil)
	s.recover(Start{})
	for _, v := range all[2:] {
		later := &wire.Group{Voters: all[1:], Index: 21, Removed: all[0], Unsealed: true}
		s.answered(&wire.RejoinAnswer{From: v.Replica, Vector: s.Vector(), Current: true, Group: later}, f)
	}
	if awaited := s.waitingFor(f); len(awaited) != 1 {
		t.Errorf("it waits for %v", awaited)
	}
}
