package fastpath

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerline/ledgerline/api"
)

// These are the methods of raft.RawNode. BasicStatus and WithProgress add what the fast path knows to the library's
// answer. All the others leave the fast path first.

// BasicStatus is that of raft.RawNode.
func (n *Node) BasicStatus() raft.BasicStatus {
	status := n.library.BasicStatus()
	if n.Fast() {
		*status.Commit = n.commit
	}
	return status
}

// Transferee returns the replica to which a leader is handing over, or 0. Every tick asks, and BasicStatus allocates.
func (n *Node) Transferee() uint64 {
	if n.Fast() { // A hand-over leaves the fast path.
		return 0
	}
	return n.library.BasicStatus().LeadTransferee
}

// WithProgress is that of raft.RawNode.
func (n *Node) WithProgress(visit func(id uint64, kind raft.ProgressType, p tracker.Progress)) {
	n.library.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		switch f := n.follower(api.ReplicaID(id)); {
		case n.role != leading:
		case f != nil:
			p.Match, p.Next = f.Match, n.last+1
		case api.ReplicaID(id) == n.id:
			p.Match, p.Next = n.synced, n.synced+1
		}
		visit(id, kind, p)
	})
}

func (n *Node) current() *raft.RawNode {
	n.Leave()
	return n.library
}

// HasReady is that of raft.RawNode.
func (n *Node) HasReady() bool { return n.current().HasReady() || len(n.pending) > 0 }

// Ready is that of raft.RawNode. Of its result only SoftState, MustSync and Messages may be used.
func (n *Node) Ready() raft.Ready {
	ready := n.current().Ready()
	if len(n.pending) > 0 {
		awaitsSync := func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgStorageAppend }
		ready.MustSync = ready.MustSync || slices.ContainsFunc(n.pending, awaitsSync)
		ready.Messages, n.pending = append(n.pending, ready.Messages...), nil
	}
	return ready
}

// Step is that of raft.RawNode.
func (n *Node) Step(m *raftpb.Message) error {
	err := n.current().Step(m)
	if m.GetType() == raftpb.MsgSnap { // A snapshot brings its group with it, and no change is applied for that.
		n.joint = len(n.library.Status().Config.Voters[1]) > 0
	}
	return err
}

// Tick is that of raft.RawNode.
func (n *Node) Tick() { n.current().Tick() }

// Status is that of raft.RawNode.
func (n *Node) Status() raft.Status { return n.current().Status() }

// Campaign is that of raft.RawNode.
func (n *Node) Campaign() error { return n.current().Campaign() }

// ForgetLeader is that of raft.RawNode.
func (n *Node) ForgetLeader() error { return n.current().ForgetLeader() }

// TransferLeader is that of raft.RawNode.
func (n *Node) TransferLeader(to uint64) { n.current().TransferLeader(to) }

// ProposeConfChange is that of raft.RawNode.
func (n *Node) ProposeConfChange(cc raftpb.ConfChangeI) error {
	return n.current().ProposeConfChange(cc)
}

// ApplyConfChange is that of raft.RawNode.
func (n *Node) ApplyConfChange(cc raftpb.ConfChangeI) { n.noteGroup(n.current().ApplyConfChange(cc)) }

func (n *Node) noteGroup(group *raftpb.ConfState) { n.joint = len(group.GetVotersOutgoing()) > 0 }

// ReportUnreachable is that of raft.RawNode.
func (n *Node) ReportUnreachable(id uint64) { n.current().ReportUnreachable(id) }

// ReportSnapshot is that of raft.RawNode.
func (n *Node) ReportSnapshot(id uint64, status raft.SnapshotStatus) {
	n.current().ReportSnapshot(id, status)
}
