package replica

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A snapshot is a copy of a replica's whole space, sent one chunk at a time.
// The receiver fills a new space and flushes it. Only then does Raft hear of
// the snapshot, and one record in the log switches the replica to that space.
// A crash before that record leaves an orphan, which the next start deletes.

const (
	maxTransfers = 2 // for each lane
	// Chunks begin at least this far apart, which holds a transfer to about 60 MB/s.
	chunkGap = 4 * time.Millisecond
	// The last chunk's answer waits for the filler's flush.
	chunkTimeout = 10 * time.Second
)

// transfer is the sender's side.
type transfer struct {
	id, to   uint64
	snapshot kv.Snapshot
	tail     *tail
	next     []byte              // the first key not yet read
	chunk    *wire.SnapshotChunk // sent, and not yet acknowledged
	ahead    *wire.SnapshotChunk // read meanwhile
	sequence uint64              // of the next to be read
	sentAt   time.Duration
	ackedAt  time.Duration
	reading  bool
	ended    bool
}

// incoming is the receiver's side.
type incoming struct {
	id, spaceID uint64
	from        uint64
	filler      kv.Filler
	applied     *wire.Applied // from the first chunk
	sequence    uint64        // of the next chunk
	heardAt     time.Duration
	writing     bool
}

func (r *replica) describe(a *wire.Applied) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(a.Index), Term: new(a.Term), ConfState: r.confState(a.Group)}}
}

// NeedsLog reports whether a live follower has yet to be sent an entry in the log's
// segments up to this one. Were they dropped it would need a snapshot, unless it has a tail.
func (s *Set) NeedsLog(segment uint64) (needed bool) {
	for _, r := range s.replicas {
		if r.term == nil {
			continue
		}
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			needed = needed || r.term.alive(id) && !r.term.tailFor(id).fits() && r.log.WouldForget(segment, max(p.Next, p.PendingSnapshot+1))
		})
	}
	return needed
}

func (t *term) sendSnapshot(to uint64) {
	r := t.r
	if old := t.transferTo(to); old != nil {
		t.endTransfer(old)
	}
	r.commit()
	tr := &transfer{id: t.Rand().Uint64(), to: to, snapshot: r.space.Snapshot(), tail: t.beginTail(to), ackedAt: t.Now()}
	t.transfers = append(t.transfers, tr)
	r.set.transfers++
	t.readChunk(tr)
}

func (t *term) readChunk(tr *transfer) {
	chunk := &wire.SnapshotChunk{From: t.r.id, To: tr.to, Term: t.number, Transfer: tr.id, Sequence: tr.sequence, Last: true}
	tr.reading = true
	tr.sequence++
	size := 0
	t.r.set.Lane.Offload(func() {
		tr.snapshot.Scan(tr.next, nil, false, func(key, value []byte) bool {
			if size >= t.r.set.ChunkBytes {
				tr.next, chunk.Last = bytes.Clone(key), false
				return false
			}
			chunk.Keys, chunk.Values = append(chunk.Keys, bytes.Clone(key)), append(chunk.Values, bytes.Clone(value))
			size += len(key) + len(value)
			return true
		})
	}, func() {
		if tr.reading = false; tr.ended {
			tr.snapshot.Close()
			return
		}
		tr.ahead = chunk
		tr.tail.room += tailBytesPerByteSent * uint64(size)
		t.sendNext(tr)
	})
}

// sendNext sends the chunk that was read ahead, once the last is acknowledged.
func (t *term) sendNext(tr *transfer) {
	if tr.ended || tr.chunk != nil || tr.ahead == nil {
		return
	}
	if wait := tr.sentAt + chunkGap - t.Now(); wait > 0 {
		t.After(wait, func() { t.sendNext(tr) })
		return
	}
	tr.chunk, tr.ahead = tr.ahead, nil
	if t.sendChunk(tr); !tr.chunk.Last {
		t.readChunk(tr)
	}
}

func (t *term) sendChunk(tr *transfer) {
	tr.sentAt = t.Now()
	t.r.send(t.r.nodeOf(tr.to), &wire.Envelope{Body: &wire.Envelope_SnapshotChunk{SnapshotChunk: tr.chunk}})
	failpoint.Hit("snapshot-chunk-sent")
}

func (t *term) chunkAcked(ack *wire.SnapshotAck) {
	at := slices.IndexFunc(t.transfers, func(tr *transfer) bool { return tr.id == ack.Transfer })
	if at < 0 {
		return
	}
	switch tr := t.transfers[at]; {
	case tr.chunk == nil || ack.Sequence != tr.chunk.Sequence:
	case ack.Refused:
		t.finishTransfer(tr, raft.SnapshotFailure)
	case tr.chunk.Last:
		t.r.set.Counters.SnapshotsSent.Add(1)
		t.finishTransfer(tr, raft.SnapshotFinish)
	default:
		tr.chunk, tr.ackedAt = nil, t.Now()
		t.sendNext(tr)
	}
}

func (t *term) transferTo(id uint64) *transfer {
	if at := slices.IndexFunc(t.transfers, func(tr *transfer) bool { return tr.to == id }); at >= 0 {
		return t.transfers[at]
	}
	return nil
}

// tickTransfers sits out a short silence, which a long transfer is likely to meet.
func (t *term) tickTransfers(now time.Duration) {
	for _, tr := range slices.Clone(t.transfers) {
		if now-tr.ackedAt > chunkTimeout {
			t.finishTransfer(tr, raft.SnapshotFailure)
		} else if tr.chunk != nil && now-tr.sentAt > chunkTimeout/20 {
			t.sendChunk(tr)
		}
	}
}

func (t *term) finishTransfer(tr *transfer, status raft.SnapshotStatus) {
	t.r.raft.ReportSnapshot(tr.to, status)
	t.r.touch()
	if t.endTransfer(tr); status == raft.SnapshotFailure {
		t.endTail(tr.tail)
	}
}

func (t *term) endTransfer(tr *transfer) {
	tr.ended = true
	t.transfers = slices.DeleteFunc(t.transfers, func(other *transfer) bool { return other == tr })
	t.r.set.transfers--
	if !tr.reading {
		tr.snapshot.Close()
	}
}

func (r *replica) receiveChunk(from uint32, chunk *wire.SnapshotChunk) {
	ack := func(refused bool) {
		r.send(from, &wire.Envelope{Body: &wire.Envelope_SnapshotAck{SnapshotAck: &wire.SnapshotAck{Transfer: chunk.Transfer, Sequence: chunk.Sequence, Refused: refused}}})
	}
	if chunk.Sequence == 0 && (r.incoming == nil || r.incoming.id != chunk.Transfer) {
		r.abandonIncoming()
		id := r.set.newSpace()
		r.incoming = &incoming{id: chunk.Transfer, from: chunk.From, spaceID: id, filler: r.set.Engine.Fill(id), applied: &wire.Applied{}}
	}
	in := r.incoming
	switch {
	case in == nil || in.id != chunk.Transfer:
		ack(true)
		return
	case chunk.Sequence < in.sequence:
		ack(false)
		return
	case in.writing:
		return
	case !r.set.roomForSnapshot():
		return // The sender repeats the chunk, and in the end gives up.
	}
	in.writing, in.heardAt = true, r.set.Lane.Now()
	r.set.Lane.Offload(func() {
		in.write(chunk)
	}, func() {
		if in.writing = false; r.incoming != in {
			r.discard(in)
			return
		}
		in.sequence++
		if chunk.Last {
			r.offerSnapshot(from, chunk)
		}
		ack(false)
	})
}

// write holds the applied position back until all else is durable, for that is what makes a space pass for a state.
func (in *incoming) write(chunk *wire.SnapshotChunk) {
	for i, key := range chunk.Keys {
		if bytes.Equal(key, appliedKey) {
			wire.MustDecode(in.applied, bytes.Clone(chunk.Values[i]))
		} else {
			in.filler.Add(key, chunk.Values[i])
		}
	}
	if chunk.Last {
		in.filler.Flush()
		in.filler.Add(appliedKey, wire.Encode(in.applied))
		in.filler.Flush()
	}
}

// offerSnapshot lets Raft decide whether the staged space is still of use.
func (r *replica) offerSnapshot(from uint32, last *wire.SnapshotChunk) {
	failpoint.Hit("snapshot-staged")
	applied := r.incoming.applied
	r.sender, r.senderNode = last.From, from
	r.flush()
	r.step(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &last.From, To: &r.id, Term: &last.Term, Snapshot: r.describe(applied)})
	r.flush()
	r.abandonIncoming()
}

// install switches to the staged space. Raft's answer waits for the log's sync.
func (r *replica) install(snapshot *raftpb.Snapshot) {
	in := r.incoming
	r.incoming = nil
	in.filler.Close()
	r.space.Close()
	r.set.dropAfterSync(r.meta.Space)
	r.dropFormerSpace()
	r.meta.Space, r.meta.Founders = in.spaceID, nil
	r.log.SetMeta(wire.Encode(r.meta))
	r.log.Reset(snapshot.Metadata.GetIndex(), snapshot.Metadata.GetTerm())
	r.unsaved = false
	r.dismissAll() // Their reader goes with the old state.
	r.load()
	r.set.Counters.SnapshotsInstalled.Add(1)
	failpoint.Hit("snapshot-installed")
}

func (r *replica) tickIncoming(now time.Duration) {
	if in := r.incoming; in != nil && !in.writing && now-in.heardAt > chunkTimeout {
		r.abandonIncoming()
	}
}

func (r *replica) abandonIncoming() {
	in := r.incoming
	r.incoming = nil
	if in != nil && !in.writing {
		r.discard(in)
	}
}

func (r *replica) discard(in *incoming) {
	r.set.Lane.Offload(in.filler.Close, func() { r.set.dropAfterSync(in.spaceID) })
}
