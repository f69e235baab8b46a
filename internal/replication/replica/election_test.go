package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAHandOverWaitsForAChangeOfTheGroupToBeSynced(t *testing.T) {
	g := foundedBy(t, 1, 2, 3)
	data, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(4)), Context: wire.Encode(change(membership.AddLearner, 4))}) // It cannot fail.
	entry := &wire.RaftEntry{Term: 2, Type: uint32(raftpb.EntryConfChange), Data: data}
	g.receiveRaft(2, &wire.RaftMessage{Type: uint32(raftpb.MsgApp), From: 2, To: g.id, Term: 2, LogTerm: 1, Index: 1, Commit: 2, Entries: []*wire.RaftEntry{entry}})
	g.hears(raftpb.MsgTimeoutNow, 2, 2)
	for _, synced := range g.set.unsynced.calls {
		synced()
	}
	if state := g.raft.BasicStatus().RaftState; state != raft.StateCandidate {
		t.Errorf("the successor is in %v", state)
	}
}

// The node's last run may have been of an older program, which made the replica too, promised its leader
// not to vote, and was killed before its log was synced.
func TestANewReplicaKeepsStillUntilAPromiseOfItsNodesLastRunHasEnded(t *testing.T) {
	plan := &api.Shard{Id: rigShard, Kind: api.Shard_BASE, Version: 1, Members: members(1, 2, 3), Founders: members(1, 2, 3)}
	g := rigAt(t, version.Format5, plan, plan.Members[0], 1)
	answers := func() bool {
		g.hears(raftpb.MsgVote, 2, 2)
		for _, synced := range g.set.unsynced.calls {
			synced()
		}
		return slices.ContainsFunc(g.node.sent, func(e *wire.Envelope) bool { return e.GetRaft().GetType() == uint32(raftpb.MsgVoteResp) })
	}
	g.set.Lane.Clock = clockAt(oldPromiseTime - 1)
	if g.campaign(); g.raft.BasicStatus().RaftState != raft.StateFollower || answers() {
		t.Fatal("it takes part in an election while it may be bound")
	}
	if g.set.Lane.Clock = clockAt(oldPromiseTime); !answers() {
		t.Error("it does not vote once it is free")
	}
}

func TestTheNextVoterTakesOverFromASwampedLeaderIfItCanWin(t *testing.T) {
	for name, c := range map[string]struct {
		preferred, down api.NodeID
		behind, takes   bool
	}{
		"it is next":        {preferred: 1, takes: true},
		"another is next":   {preferred: 3},
		"the third is down": {preferred: 1, down: 3},
		"it is behind":      {preferred: 1, behind: true},
	} {
		g := newRig(t, &api.Shard{Members: members(1, 2, 3), Founders: members(1, 2, 3), PreferredLeader: c.preferred})
		g.set.Lane.Clock, g.node.sick, g.node.down = clockAt(time.Second), 2, c.down
		g.receiveRaft(2, &wire.RaftMessage{Type: uint32(raftpb.MsgHeartbeat), From: 2, To: g.id, Term: 2, Lagging: c.behind})
		g.flush()
		g.set.TakeOverFrom(2)
		if state := g.raft.BasicStatus().RaftState; (state == raft.StateCandidate) != c.takes {
			t.Errorf("if %s, it is in %v", name, state)
		}
	}
}

func TestACandidateAwaitsASickVoterThatItNeeds(t *testing.T) {
	for down, awaits := range map[api.NodeID]bool{0: false, 3: true} {
		g := foundedBy(t, 1, 2, 3)
		g.set.Lane.Clock, g.node.sick, g.node.down = clockAt(time.Second), 2, down
		if g.campaign(); (g.campaignAt-time.Second >= sickVoterWait) != awaits {
			t.Errorf("with node %d down, it begins again after %v", down, g.campaignAt-time.Second)
		}
	}
}

type clockAt time.Duration

func (c clockAt) Now() time.Duration { return time.Duration(c) }
func (clockAt) Wall() time.Time      { return time.Time{} }

// Raft would ignore the bidding, as the simulation found with seed 2850021. The leader's own hand-over is left.
func TestAVoterThatHasYetToApplyAChangeOfTheGroupTakesNothingOver(t *testing.T) {
	g := newRig(t, &api.Shard{Members: members(1, 2, 3), Founders: members(1, 2, 3), PreferredLeader: 1})
	g.set.Lane.Clock, g.node.sick = clockAt(time.Second), 2
	if !g.mayTakeOver() {
		t.Fatal("it would not take over even without the change")
	}
	if g.logs(2, change(membership.AddLearner, 4)); g.mayTakeOver() {
		t.Error("it would take over")
	}
}
