package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
)

// The Raft library has no call for some things that a replica must do, so it is given messages that no peer
// sent. All of them are made here. Each has a test that fails if a new version of the library takes it differently.

// quorumCheck makes a leader a follower in the same term, if it is stepped twice in a row. The first
// check clears the marks of which followers were heard, and the second then finds no majority.
func quorumCheck() *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)}
}

// laterTerm makes any replica a follower in that term, with no leader and no vote.
func laterTerm(term api.Term) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgUnreachable.Enum(), From: new(raft.LocalAppendThread), Term: new(uint64(term))}
}

// committedThrough raises the commit index of a replica whose log has that entry. It also
// makes Raft take the sender for the leader, since only a leader may say this.
func committedThrough(from api.ReplicaID, term api.Term, index uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(from)), Term: new(uint64(term)), Commit: &index}
}

// snapshotArrived offers a snapshot whose data came outside Raft. Raft asks for it to be installed only if it is news.
func snapshotArrived(from api.ReplicaID, term api.Term, snapshot *raftpb.Snapshot) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: new(uint64(from)), Term: new(uint64(term)), Snapshot: snapshot}
}

// handOverContext is how the library marks the requests for votes that follow a campaignNow.
const handOverContext = "CampaignTransfer"

// campaignNow makes a follower ask for votes at once, with no pre-vote, as at the end of a hand-over.
func campaignNow(from, to api.ReplicaID, term api.Term) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(from)), To: new(uint64(to)), Term: new(uint64(term))}
}
