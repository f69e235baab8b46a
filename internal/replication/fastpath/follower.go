package fastpath

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// Plain reports whether a message is of the kind that a follower may take on the fast path: one small, ordinary entry
// that follows another of its leader's term.
func Plain(m *wire.RaftMessage) bool {
	if m.Type != uint32(raftpb.MsgApp) || len(m.Entries) != 1 || m.LogTerm != m.Term {
		return false
	}
	e := m.Entries[0]
	return e.Term == m.Term && e.Type == uint32(raftpb.EntryNormal) && len(e.Data) <= maxEntryBytes
}

// Follow puts a follower that knows its leader on the fast path, and reports whether it is on it.
//
// The whole log must be synced. A follower applies nothing while it is on the fast path: the first Ready after it has
// all that was committed meanwhile. So the log should hold no change of the group that is yet to be applied.
func (n *Node) Follow() bool {
	if n.Fast() {
		return n.role == following
	}
	status := n.library.BasicStatus()
	return status.RaftState == raft.StateFollower && status.Lead != 0 && n.enter(following, status)
}

// Append returns the entry of a Plain message, or nil if the message is for the library. The entry shares the message's
// data. The caller logs it together with Commit, and acknowledges it once that is synced.
func (n *Node) Append(m *wire.RaftMessage) *raftpb.Entry {
	if n.role != following || m.From != n.leader || m.Term != n.term || m.Index != n.last || n.holds(overdue) {
		return nil
	}
	n.commit = max(n.commit, min(m.Commit, n.last+1))
	return n.next(m.Entries[0].Data)
}

func (n *Node) replayAsFollower() {
	receive := func(after, through uint64, durable bool) {
		if after == through {
			return
		}
		n.replay(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(n.leader)), Term: n.entryTerm,
			LogTerm: n.entryTerm, Index: &after, Entries: n.entries(after, through), Commit: new(n.commit),
		})
		n.absorbReady(durable)
	}
	receive(n.known, n.synced, true)
	receive(n.synced, n.last, false)
}
