package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Raft hears of a joint group in two ways: when the promotion is applied, and at a start.
func TestRaftCountsTheOldAndTheNewVotersOfAJointGroup(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	check := func(when string) {
		voters := r.raft.Status().Config.Voters
		if after, before := voters[0].Slice(), voters[1].Slice(); !slices.Equal(before, []uint64{1, 2, 3}) || !slices.Equal(after, []uint64{1, 2, 4}) {
			t.Errorf("%s Raft wants majorities of %v and of %v", when, before, after)
		}
	}
	promotion := change(membership.Promote, 4)
	promotion.Outgoing = 3
	for i, c := range []*wire.GroupChange{change(membership.AddLearner, 4), promotion, {Kind: uint32(membership.Seal)}} {
		r.applied.Group = membership.After(r.applied.Group, c, uint64(2+i))
		r.showGroup()
	}
	check("after the promotion")
	r.startRaft()
	check("after a start")
}

// The simulation's test has the leader that logged the change.
func TestANewLeaderSendsNoEntriesToAReplicaWhoseVoteIsUndecided(t *testing.T) {
	for _, kind := range []membership.Change{membership.Demote, membership.Promote} {
		r := foundedBy(t, 1, 2, 3)
		r.logs(2, change(kind, 3))
		r.beginTerm()
		sends := func(to api.ReplicaID) bool {
			return r.term.prepare(&wire.RaftMessage{Type: uint32(raftpb.MsgApp), To: to, Entries: []*wire.RaftEntry{{}}})
		}
		if !sends(2) || sends(3) {
			t.Errorf("with change %d logged, entries go to the other voter: %t, and to the one that it concerns: %t", kind, sends(2), sends(3))
		}
	}
}

func TestAnEmptyReplicaWithoutALeaderReportsThat(t *testing.T) {
	if report := newRig(t, &api.Shard{Members: members(1, 2, 3)}).report(); !report.GetEmpty() {
		t.Errorf("an empty replica reports %v", report)
	}
	if report := foundedBy(t, 1, 2, 3).report(); report.GetEmpty() {
		t.Error("a founder reports that it is empty")
	}
}
