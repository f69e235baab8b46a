package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/shard"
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

// watchedMachine tells when its term begins to lead.
type watchedMachine struct {
	blank
	leads func()
}

func (m watchedMachine) Lead(shard.Term) shard.Leader {
	m.leads()
	return struct{ shard.Leader }{}
}

func TestATermThatBeginsInAHandOverTakesNoCommandAheadOfItsRestart(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	rebooted := []*wire.Incarnation{{Replica: 2, Number: 1}, {Replica: 3, Number: 1}}
	r.rejoin.ReceiveVector(2, &wire.CrashVector{From: 2, To: 1, Vector: rebooted}, 0)
	led := false
	r.machine = watchedMachine{leads: func() {
		if led = true; !r.term.changing {
			t.Error("it takes commands, and has not proposed the restart")
		}
	}}
	_ = r.raft.Campaign() // The state is checked below.
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		for _, from := range []api.ReplicaID{2, 3} {
			r.step(r.decode(&wire.RaftMessage{Type: uint32(kind), From: from, To: 1, Term: 2}))
		}
		r.flush()
	}
	if r.term == nil {
		t.Fatal("it was not elected")
	}
	r.raft.TransferLeader(2)
	r.applied.Term = r.term.number
	r.term.advanced()
	r.raft.TransferLeader(1) // That calls the hand-over off.
	if r.term.advanced(); !led {
		t.Error("it does not lead once the hand-over has failed")
	}
}
