package fastpath

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// MaxLag is how many entries a follower may have unacknowledged on the fast path. Beyond that the library paces it.
const MaxLag = 32

// Follower is a voter to which a leader on the fast path sends every entry.
type Follower struct {
	ID   api.ReplicaID
	Node api.NodeID
	// Match is the last index that it has acknowledged.
	Match uint64
}

// Lead puts a leader on the fast path if its group is steady, and reports whether it is on it.
//
// The whole log must be synced and applied. Route returns the node of a follower that may be sent every entry at once,
// or else 0. A member to which the library is sending nothing, such as one that is down, is left out until it speaks.
func (n *Node) Lead(route func(api.ReplicaID) api.NodeID) bool {
	if n.Fast() {
		return n.role == leading
	}
	status := n.library.BasicStatus()
	if status.RaftState != raft.StateLeader || status.LeadTransferee != 0 || n.joint {
		return false
	}
	steady, voters := true, 0
	n.followers = n.inline[:0]
	n.library.WithProgress(func(raftID uint64, _ raft.ProgressType, p tracker.Progress) {
		id := api.ReplicaID(raftID)
		if !p.IsLearner {
			voters++
		}
		if id == n.id || p.State != tracker.StateReplicate && p.IsPaused() {
			return
		}
		f := Follower{ID: id, Node: route(id), Match: p.Match}
		steady = steady && f.Node != 0 && !p.IsLearner && p.State == tracker.StateReplicate && p.Next > status.GetCommit()
		n.followers = append(n.followers, f)
	})
	n.needed = voters / 2
	return steady && n.enter(leading, status)
}

// Followers returns those of a leader on the fast path. The result must not be changed.
func (n *Node) Followers() []Follower { return n.followers }

// Propose returns an entry with a copy of the data, or nil if that is for the library to make. The caller logs it, and
// sends it to the Followers, at the latest when the Node has left. It applies the entry as soon as Commit has reached it.
func (n *Node) Propose(data []byte) *raftpb.Entry {
	lags := func(f Follower) bool { return f.Match+MaxLag <= n.last }
	if n.role != leading || len(data) > maxEntryBytes || n.holds(overdue) || slices.ContainsFunc(n.followers, lags) {
		return nil
	}
	return n.next(bytes.Clone(data))
}

// Acknowledge takes a follower's acknowledgement, and reports true, unless that is for the library.
func (n *Node) Acknowledge(m *wire.RaftMessage) bool {
	if n.role != leading || m.Type != uint32(raftpb.MsgAppResp) || m.Term != n.term || m.Reject || m.Index > n.last {
		return false
	}
	f := n.follower(m.From)
	if f != nil {
		f.Match = max(f.Match, m.Index)
		n.advanceCommit()
	}
	return f != nil
}

func (n *Node) follower(id api.ReplicaID) *Follower {
	for i := range n.followers {
		if n.followers[i].ID == id {
			return &n.followers[i]
		}
	}
	return nil
}

// advanceCommit commits what a majority has that includes the leader. All of it is of the leader's own term.
func (n *Node) advanceCommit() {
	for ; n.commit < n.synced; n.commit++ {
		copies := 0
		for _, f := range n.followers {
			if f.Match > n.commit {
				copies++
			}
		}
		if copies < n.needed {
			return
		}
	}
}

func (n *Node) replayAsLeader() (held []Follower) {
	propose := func(entries ...*raftpb.Entry) {
		n.replay(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(n.id)), Entries: entries})
	}
	if n.synced > n.known {
		// The library copies what is proposed, and drops its copies once they are durable. So these need no data.
		propose(slices.Repeat([]*raftpb.Entry{{}}, int(n.synced-n.known))...)
		n.absorbReady(true)
	}
	for _, f := range n.followers {
		index := min(f.Match, n.synced)
		n.replay(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(f.ID)), Term: n.entryTerm, Index: &index})
		if f.Match > n.synced {
			held = append(held, f)
		}
	}
	for n.library.HasReady() {
		n.absorbReady(true)
	}
	if n.last > n.synced {
		for _, e := range n.entries(n.synced, n.last) {
			propose(e) // One at a time, so that the library takes each for sent, whatever their size.
		}
		n.absorbReady(false)
	}
	return held
}
