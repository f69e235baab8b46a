package replica

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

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
