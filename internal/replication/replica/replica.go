package replica

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/consistency"
	"github.com/ledgerline/ledgerline/internal/replication/fastpath"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Invariant: log.FirstIndex()-1 <= the applied index on disk <= applied.Index <= the last synced index.
type replica struct {
	set    *Set
	shard  api.ShardID
	id     api.ReplicaID
	logger *slog.Logger
	meta   *rejoin.Record
	log    *raftlog.Log
	raft   *fastpath.Node

	space   kv.Space
	machine shard.Machine
	applied *wire.Applied
	unsaved bool
	// applyBy is when a follower on the fast path leaves it, to apply what is committed.
	applyBy time.Duration

	// syncing holds, for each batch on its way to disk, what may be sent or
	// stepped once it is there.
	syncing [][]*raftpb.Message
	dirty   bool
	closed  bool
	// retiring is set while a Raft that is about to be replaced is flushed.
	retiring bool

	term      *term // nil unless it leads
	published published
	// needed is what publishNeeded has last published.
	needed bool
	parts
	rejoining
	rest
	election
	requests
	reader    shard.Reader
	incoming  incoming
	checksums checksums
	inquiry   inquiry
}

func open(s *Set, log *raftlog.Log, meta *rejoin.Record) *replica {
	r := &replica{set: s, shard: meta.Shard, id: api.ReplicaID(log.ID()), meta: meta, log: log, logger: s.Log.With("shard", meta.Shard)}
	r.incoming, r.checksums, r.inquiry.r = newIncoming(r), checksums{r, consistency.NewHasher(&s.checks)}, r
	r.openedAt = s.Lane.Now()
	r.load()
	r.align()
	r.resume()
	r.startRaft()
	return r
}

// load opens the space that the meta names, and the machine in it.
func (r *replica) load() {
	r.space = r.set.Engine.Space(r.meta.Space)
	r.applied = &wire.Applied{Group: &wire.Group{}}
	if stored := r.space.Get(appliedKey); stored != nil {
		wire.MustDecode(r.applied, stored)
	} else if r.meta.Founders != nil {
		r.applied = &wire.Applied{Index: 1, Term: 1, Group: r.meta.Founders}
		r.unsaved = true
	}
	consistency.NoteCopy(r.applied, r.id)
	r.machine = r.set.Open(r.shard, r.meta.Kind, r.space, r.applied.State)
	r.applied.State = nil
	machine := r.machine
	r.reader = machine.Read(env{r, func() bool { return !r.closed && r.machine == machine }})
	r.save()
}

func raftConfig(id api.ReplicaID, applied uint64, log raft.Storage, logger raft.Logger) *raft.Config {
	return &raft.Config{
		ID:                        uint64(id),
		Storage:                   log,
		Applied:                   applied,
		HeartbeatTick:             1,
		ElectionTick:              10, // Only leaders tick, so this only times out hand-overs.
		PreVote:                   true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             64 << 10,
		MaxCommittedSizePerReady:  1 << 20,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          512 << 10, // backlog.go bounds the sum over the shards.
		Logger:                    logger,
		// The library knows only its own way out of a joint group. A term has one change under way at most: see term.changing.
		DisableConfChangeValidation: true,
	}
}

func (r *replica) startRaft() {
	node, err := fastpath.New(raftConfig(r.id, r.applied.Index, storage{r}, raftLogger{r}), r.leftFastPath)
	if err != nil {
		r.set.Fatal(err)
	}
	if r.raft = node; r.set.crashing.repeats(r) {
		return // The next steps apply what is committed.
	}
	r.keepOldPromise(r.set.Lane.Now())
	r.publishTerm()
	r.leaderLost(startDelay)
	r.touch()
}

func (r *replica) close() {
	r.raft.Leave()
	r.closed = true
	r.publishTerm()
	r.endTerm()
	r.dismissAll()
	r.setLeader(0)
	r.incoming.Abandon()
	if r.lender != nil {
		r.lender.Close()
	}
	r.checksums.hasher.End()
	r.space.Close()
}

// touch has the replica flushed at the end of the turn.
func (r *replica) touch() {
	r.wake()
	if !r.dirty {
		r.dirty = true
		r.set.dirty = append(r.set.dirty, r)
	}
}

// step passes a message to Raft, which refuses only those from strangers.
func (r *replica) step(m *raftpb.Message) {
	_ = r.raft.Step(m)
	r.touch()
	if r.term != nil && api.Term(m.GetTerm()) > r.term.number && r.raft.BasicStatus().RaftState != raft.StateLeader {
		r.endTerm()
	}
}

func (r *replica) receive(from api.NodeID, e *wire.Envelope) {
	r.raftParts.Fetch()
	if r.sleepsThrough(e.GetRaft()) && e.VectorHash == r.rejoin.Hash() {
		return
	}
	r.wake()
	r.pressed = r.pressed || len(e.GetRaft().GetEntries()) > 0 // A tick frees their memory.
	if e.GetRaft() == nil && e.GetReadIndex() == nil {
		if r.doubtLeader(); r.raft.Fast() {
			r.flush() // The rarer messages may rest on all that is committed being applied.
		}
	}
	switch body := e.Body.(type) {
	case *wire.Envelope_Mend:
		r.mender.Receive(from, body.Mend, e.VectorHash)
	case *wire.Envelope_Raft:
		if r.heeds(from, e.VectorHash, body.Raft.From, body.Raft.To) && !r.receiveFast(from, body.Raft) {
			r.receiveRaft(from, own(body.Raft))
		}
	case *wire.Envelope_ReadIndex:
		if body.ReadIndex.To == r.id {
			r.confirmed(from, body.ReadIndex)
		}
	case *wire.Envelope_SnapshotChunk:
		if body.SnapshotChunk.Term == 0 {
			r.incoming.fromLender(from, body.SnapshotChunk)
		} else if r.heeds(from, e.VectorHash, body.SnapshotChunk.From, body.SnapshotChunk.To) {
			r.incoming.fromLeader(from, body.SnapshotChunk)
		}
	case *wire.Envelope_Discard:
		if r.heeds(from, e.VectorHash, body.Discard.From, body.Discard.To) {
			r.set.discards.receive(r, from, body.Discard)
		}
	case *wire.Envelope_Checksum:
		r.checksums.receive(from, body.Checksum)
	case *wire.Envelope_SnapshotAck:
		if r.term != nil {
			r.term.snapshots.Acked(body.SnapshotAck)
		}
		if r.lender != nil {
			r.lender.Acked(body.SnapshotAck)
		}
	case *wire.Envelope_RejoinQuery:
		r.rejoin.ReceiveQuery(from, body.RejoinQuery)
	case *wire.Envelope_RejoinAnswer:
		r.rejoin.ReceiveAnswer(from, body.RejoinAnswer)
	case *wire.Envelope_CrashVector:
		r.rejoin.ReceiveVector(from, body.CrashVector, e.VectorHash)
	}
}

func (r *replica) tick() {
	now := r.set.Lane.Now()
	r.raftParts.Fetch()
	r.tickParts(now)
	r.expireRequests(now)
	r.incoming.Tick(now)
	r.checksums.hasher.Tick(now)
	r.tickRecovery(now)
	r.log.StoreCommit()
	if r.term != nil {
		r.term.tick(now)
	} else {
		if r.raft.Fast() && now >= r.applyBy {
			r.flush()
		}
		r.tickFollower(now)
		r.log.Release(r.applied.Index)
	}
}

// endTurn carries out what a turn's events have led to, on the fast path if it can.
func (r *replica) endTurn() {
	if t := r.term; t != nil {
		t.proposeBatches(t.proposeFast)
	}
	if !r.raft.Fast() || r.term != nil && r.term.batchDue() {
		r.flush()
	}
}

// flush leaves the fast path, and carries out all that the library has decided.
func (r *replica) flush() {
	if r.term != nil {
		r.term.proposeBatches(r.propose)
	}
	if !r.raft.HasReady() {
		return
	}
	ready := r.raft.Ready()
	if ready.SoftState != nil {
		r.roleChanged(ready.SoftState)
	}
	var voteRequests []*raftpb.Message
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			r.store(m, ready.MustSync)
		case raftpb.MsgStorageApply:
			r.apply(m)
		case raftpb.MsgVote:
			voteRequests = append(voteRequests, m)
		case raftpb.MsgSnap:
			if r.term != nil {
				r.term.sendSnapshot(api.ReplicaID(m.GetTo()))
			}
		default:
			r.sendRaft(m)
		}
	}
	// Raft would let the others' votes elect a candidate whose own term is not yet on
	// disk. After a crash it could win that term again, and log other entries in it.
	r.deliverOnceSynced(voteRequests)
	r.probing = false
}

func (r *replica) after(d time.Duration, f func()) {
	r.set.Lane.After(d, func() {
		if !r.closed {
			r.wake()
			r.guard(f)
		}
	})
}

// member returns a replica of this shard, by the log's group or else by the catalog.
func (r *replica) member(id api.ReplicaID) *api.Member {
	if m := membership.Find(r.applied.Group.Voters, id); m != nil {
		return m
	}
	if m := membership.Find(r.applied.Group.Learners, id); m != nil {
		return m
	}
	return membership.Find(r.set.View().Shard(r.shard).GetMembers(), id)
}

func (r *replica) send(node api.NodeID, e *wire.Envelope) { r.set.Send(node, r.addressed(e)) }

func (r *replica) addressed(e *wire.Envelope) *wire.Envelope {
	e.ToShard, e.FromShard, e.VectorHash = r.shard, r.shard, r.rejoin.Hash()
	return e
}

func (r *replica) lastEntry() rejoin.Position {
	index := r.log.LastIndex()
	term, _ := r.termAt(index) // The last entry's term is always kept.
	return rejoin.Position{Term: term, Index: index}
}
