package rejoin

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The first group hears of a later one, whose only disk is then given up.
func TestTheGroupOfANodeThatIsGivenUpIsForgotten(t *testing.T) {
	gone := false
	isGone := func(node api.NodeID) bool { return gone && node == 2 }
	first, later := &wire.Group{Voters: []*api.Member{{Replica: 1, Node: 1}}, Index: 1}, &wire.Group{Voters: []*api.Member{{Replica: 2, Node: 2}}, Index: 9}
	f := Facts{Node: 1, Group: first, Lost: isGone, Down: isGone, Plan: &api.Shard{Members: []*api.Member{{Replica: 3, Node: 3}}, Version: 9}}
	s := Resume(1, nil)
	s.Recover(Start{})
	s.Met(later.Voters[0])
	s.Answered(&wire.RejoinAnswer{From: 2, Vector: s.Vector(), Group: later}, f)
	for _, want := range []*wire.Group{later, first} {
		if s.ForgetLost(f); s.NewestGroup(f).Index != want.Index {
			t.Errorf("it goes by the group %v", s.NewestGroup(f))
		}
		gone = true
	}
}

// A node answers twice: for the replica that it has, and then that it has nothing else. The first may be lost.
func TestANodesWordThatItHasNothingElseFollowsItsReplicas(t *testing.T) {
	const self, kept = 5, 2
	f := Facts{
		Node: 1, Group: &wire.Group{}, Derived: true, Lost: func(api.NodeID) bool { return false }, Down: func(api.NodeID) bool { return false },
		Plan: &api.Shard{Members: []*api.Member{{Replica: self, Node: 1}}, Removals: []*api.Removal{{Replica: kept, Node: 2, Version: 3}}},
	}
	s := Resume(self, nil)
	s.Recover(Start{})
	if s.Answered(&wire.RejoinAnswer{From: standIn | kept, Vector: s.Vector(), Absent: true, Holds: kept}, f); s.MayFound(f) {
		t.Error("the shard begins anew beside a replica")
	}
	if s.Answered(&wire.RejoinAnswer{From: standIn | kept, Vector: s.Vector(), Absent: true}, f); !s.MayFound(f) {
		t.Error("the shard does not begin anew")
	}
}
