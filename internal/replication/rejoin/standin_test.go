package rejoin

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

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
