package fastpath

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// Plain reports whether a message is of the kind that a follower may take on the fast path: a few small, ordinary entries
// that follow another of their leader's term.
func Plain(m *wire.RaftMessage) bool {
	if m.Type != uint32(raftpb.MsgApp) || len(m.Entries) == 0 || len(m.Entries) > MaxLag || m.LogTerm != m.Term {
		return false
	}
	bytes := 0
	for _, e := range m.Entries {
		if bytes += len(e.Data); e.Term != m.Term || e.Type != uint32(raftpb.EntryNormal) {
			return false
		}
	}
	return bytes <= maxEntryBytes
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

// Append adds the entries of a Plain message to a list, or returns nil if the message is for the library. They share the
// message's data. The caller logs them together with Commit, and acknowledges the last once that is synced.
func (n *Node) Append(entries []*raftpb.Entry, m *wire.RaftMessage) []*raftpb.Entry {
	if n.role != following || m.From != n.leader || m.Term != n.term || m.Index != n.last || n.holds(overdue) {
		return nil
	}
	for _, e := range m.Entries {
		entries = append(entries, n.next(e.Data))
	}
	n.commit = max(n.commit, min(m.Commit, n.last))
	return entries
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
