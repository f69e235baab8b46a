package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/snapshot"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Package snapshot moves the bytes. This file tells Raft about it, and switches a replica to the state that came.

func (r *replica) describe(a *wire.Applied) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(a.Index), Term: new(uint64(a.Term)), ConfState: r.confState(a.Group)}}
}

// NeedsLog reports whether a live follower has yet to be sent an entry in the log's segments
// up to this one. Were they dropped it would need a snapshot, unless it has a catch-up log.
func (s *Set) NeedsLog(segment uint64) (needed bool) {
	for _, r := range s.replicas {
		if r.term == nil {
			continue
		}
		r.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, p tracker.Progress) {
			id := api.ReplicaID(raftID)
			needed = needed || r.term.takesEntries(id) && !r.term.snapshots.Keeps(id) && r.log.WouldForget(segment, max(p.Next, p.PendingSnapshot+1))
		})
	}
	return needed
}

func (t *term) sendSnapshot(to api.ReplicaID) {
	r := t.r
	if r.set.Peer(r.nodeOf(to)).Disk != api.Disk_OK {
		t.SnapshotEnded(to, false) // It would take no chunk, and keep other replicas waiting for their turn.
		return
	}
	if r.set.snapshots.BusyFor(r.nodeOf(to)) {
		t.SnapshotEnded(to, false) // Raft asks again after the follower's next answer.
		return
	}
	if r.disputed() && t.logReachesMajority(to) {
		t.SnapshotEnded(to, false) // A copy would pass for a second witness.
		return
	}
	r.commitToEngine()
	t.snapshots.Begin(to, r.nodeOf(to), r.space.Snapshot(), r.applied.Index, r.applied.Term)
}

// logReachesMajority reports whether the shard can commit, if only an operator's verdict, without any snapshot and without one follower.
func (t *term) logReachesMajority(without api.ReplicaID) bool {
	return t.majority(func(id api.ReplicaID) bool { return id == t.r.id || id != without && !t.needsSnapshot(id) })
}

func (t *term) needsSnapshot(id api.ReplicaID) bool {
	first, _ := storage{t.r}.FirstIndex() // It never fails.
	p := t.r.raft.Status().Progress[uint64(id)]
	return p.State == tracker.StateSnapshot || p.Next < first
}

// A term is its Sender's snapshot.Leader.

func (t *term) FirstIndex() uint64 { return t.r.log.FirstIndex() }

func (t *term) Match(follower api.ReplicaID) uint64 {
	return min(t.follower(follower).Match, t.r.applied.Index)
}

func (t *term) SendChunk(chunk *wire.SnapshotChunk) {
	chunk.From, chunk.Term = t.r.id, t.number
	t.r.send(t.r.nodeOf(chunk.To), &wire.Envelope{Body: &wire.Envelope_SnapshotChunk{SnapshotChunk: chunk}})
}

func (t *term) SnapshotEnded(follower api.ReplicaID, arrived bool) {
	status := raft.SnapshotFailure
	if arrived {
		status = raft.SnapshotFinish
		t.r.set.Counters.SnapshotsSent.Add(1)
	}
	t.r.raft.ReportSnapshot(uint64(follower), status)
	t.r.touch()
}

func (t *term) SnapshotTooSlow(follower api.ReplicaID) {
	t.r.logger.Warn("a replica is being copied more slowly than its shard is written; starting again", "node", t.r.nodeOf(follower))
}

// incoming is the snapshot that a replica receives.
type incoming struct {
	*snapshot.Receiver
	r *replica
}

func newIncoming(r *replica) incoming {
	return incoming{snapshot.NewReceiver(&r.set.snapshots, incoming{r: r}.notePartialSpace), r}
}

func (in incoming) fromLeader(from api.NodeID, chunk *wire.SnapshotChunk) {
	r := in.r
	// Raft decides whether the snapshot is still of use. If so, the second flush installs it.
	in.takeChunk(from, chunk, func(applied *wire.Applied) {
		r.sender, r.senderNode = chunk.From, from
		r.flush()
		r.step(snapshotArrived(chunk.From, chunk.Term, r.describe(applied)))
		r.flush()
	})
}

// takeChunk calls whole once the last one is written.
func (in incoming) takeChunk(from api.NodeID, chunk *wire.SnapshotChunk, whole func(*wire.Applied)) {
	ack := func(ack *wire.SnapshotAck) {
		in.r.send(from, &wire.Envelope{Body: &wire.Envelope_SnapshotAck{SnapshotAck: ack}})
	}
	in.Receive(chunk, ack, func(position []byte) {
		applied := &wire.Applied{}
		wire.MustDecode(applied, position)
		whole(applied)
	})
}

// notePartialSpace lets the next run go on with a snapshot. Nothing waits for its sync: without it that run starts again.
func (in incoming) notePartialSpace(space uint64) {
	in.r.meta.PartialSpace = space
	in.r.meta.Store()
}

// install switches to the space that was received. Raft's answer waits for the log's sync.
func (in incoming) install(arrived *raftpb.Snapshot) {
	r := in.r
	space := in.Take()
	r.space.Close()
	r.set.dropAfterSync(r.meta.Space)
	r.dropFormerSpace()
	r.meta.DropAdoptedHistory()
	r.meta.Space, r.meta.PartialSpace, r.meta.Founders = space, 0, nil
	r.meta.Store()
	r.log.Reset(arrived.Metadata.GetIndex(), arrived.Metadata.GetTerm())
	r.unsaved = false
	r.dismissAll() // Their reader goes with the old state.
	r.load()
	r.publishNeeded()
	r.logger.Info("installed a snapshot")
	r.set.Counters.SnapshotsInstalled.Add(1)
	failpoint.Hit("snapshot-installed")
}
