package replica

import (
	"io"
	"log"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const someTerm = 5

func threeVoters(index uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: new(uint64(someTerm)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}}}}
}

// rawFollower is replica 1 of three. It has entries up to 3, of which only the first is committed.
func rawFollower(t *testing.T) *raft.RawNode {
	t.Helper()
	stored := raft.NewMemoryStorage()
	term := new(uint64(someTerm))
	_ = stored.ApplySnapshot(threeVoters(1))
	_ = stored.Append([]*raftpb.Entry{{Index: new(uint64(2)), Term: term}, {Index: new(uint64(3)), Term: term}})
	_ = stored.SetHardState(&raftpb.HardState{Term: term, Commit: new(uint64(1))})
	node, err := raft.NewRawNode(raftConfig(1, 1, stored, &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}))
	if err != nil {
		t.Fatal(err)
	}
	return node
}

// rawLeader leads the term after someTerm, and has just heard from both its followers.
func rawLeader(t *testing.T) *raft.RawNode {
	t.Helper()
	node := rawFollower(t)
	_ = node.Step(campaignNow(2, 1, someTerm))
	for _, kind := range []raftpb.MessageType{raftpb.MsgVoteResp, raftpb.MsgHeartbeatResp} {
		for _, from := range []uint64{2, 3} {
			_ = node.Step(&raftpb.Message{Type: &kind, From: &from, Term: new(uint64(someTerm + 1))})
		}
	}
	expectRole(t, node, raft.StateLeader, someTerm+1, 1)
	return node
}

func expectRole(t *testing.T, node *raft.RawNode, role raft.StateType, term, leader uint64) {
	t.Helper()
	if s := node.BasicStatus(); s.RaftState != role || s.GetTerm() != term || s.Lead != leader {
		t.Fatalf("got %v in term %d under %d, want %v in term %d under %d", s.RaftState, s.GetTerm(), s.Lead, role, term, leader)
	}
}

func TestTwoQuorumChecksMakeALeaderStepDownInItsTerm(t *testing.T) {
	node := rawLeader(t)
	_ = node.Step(quorumCheck())
	_ = node.Step(quorumCheck())
	expectRole(t, node, raft.StateFollower, someTerm+1, 0)
	if vote := node.BasicStatus().GetVote(); vote != 1 {
		t.Errorf("its vote is now for %d", vote)
	}
}

func TestALaterTermHasNoLeaderAndNoVote(t *testing.T) {
	for _, node := range []*raft.RawNode{rawFollower(t), rawLeader(t)} {
		_ = node.Step(laterTerm(9))
		expectRole(t, node, raft.StateFollower, 9, 0)
		if vote := node.BasicStatus().GetVote(); vote != 0 {
			t.Errorf("it has voted for %d", vote)
		}
	}
}

func TestACommitIndexIsTakenFromWhoeverThenPassesForLeader(t *testing.T) {
	node := rawFollower(t)
	_ = node.Step(committedThrough(3, someTerm, 2))
	expectRole(t, node, raft.StateFollower, someTerm, 3)
	if commit := node.BasicStatus().GetCommit(); commit != 2 {
		t.Errorf("it has committed %d", commit)
	}
}

func TestASnapshotIsInstalledOnlyIfItIsNews(t *testing.T) {
	for index, want := range map[uint64]bool{1: false, 3: false, 4: true} {
		node, installs := rawFollower(t), false
		_ = node.Step(snapshotArrived(2, someTerm, threeVoters(index)))
		for _, m := range node.Ready().Messages {
			installs = installs || m.GetType() == raftpb.MsgStorageAppend && m.Snapshot != nil
		}
		if installs != want {
			t.Errorf("a snapshot at %d is installed: %v", index, installs)
		}
	}
}

func TestCampaignNowSkipsThePreVote(t *testing.T) {
	node := rawFollower(t)
	_ = node.Step(campaignNow(2, 1, someTerm))
	expectRole(t, node, raft.StateCandidate, someTerm+1, 0)
}

func TestOnlyAHandOversVotesAreMarkedAsSuch(t *testing.T) {
	told, unbidden := rawFollower(t), rawFollower(t)
	_ = told.Step(campaignNow(2, 1, someTerm))
	_ = unbidden.Campaign()
	for _, from := range []uint64{2, 3} {
		_ = unbidden.Step(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: &from, Term: new(uint64(someTerm + 1))})
	}
	for node, want := range map[*raft.RawNode]string{told: handOverContext, unbidden: ""} {
		var contexts []string
		for _, m := range node.Ready().Messages {
			if m.GetType() == raftpb.MsgVote {
				contexts = append(contexts, string(m.Context))
			}
		}
		if !slices.Equal(contexts, []string{want, want}) {
			t.Errorf("got %q, want two of %q", contexts, want)
		}
	}
}
