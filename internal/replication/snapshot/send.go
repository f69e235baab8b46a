package snapshot

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Chunks begin at least this far apart, which holds a transfer to about 60 MB/s.
const chunkGap = 4 * time.Millisecond

// Leader is what a Sender needs of the replica that it sends for.
type Leader interface {
	SendChunk(*wire.SnapshotChunk)
	// SnapshotEnded tells Raft whether a follower has its snapshot.
	SnapshotEnded(follower api.ReplicaID, arrived bool)
	// SnapshotTooSlow says that a follower is copied more slowly than the shard is written.
	SnapshotTooSlow(follower api.ReplicaID)
	// Match returns the last applied entry that a follower is known to have.
	Match(follower api.ReplicaID) uint64
	CaughtUp(follower api.ReplicaID) bool
	// FirstIndex returns the oldest entry of the node's log.
	FirstIndex() uint64
}

// Sender sends the snapshots of one leader's term. It has at most one transfer and one catch-up log for each follower.
type Sender struct {
	site      *Site
	leader    Leader
	transfers []*transfer
	logs      []*CatchUpLog
}

type transfer struct {
	id       uint64
	to       api.ReplicaID
	state    kv.Snapshot
	log      *CatchUpLog
	next     []byte              // the first key not yet read
	sequence uint64              // of the next chunk to be read
	sent     *wire.SnapshotChunk // not yet acknowledged
	ahead    *wire.SnapshotChunk // read meanwhile
	sentAt   time.Duration
	ackedAt  time.Duration
	reading  bool
	ended    bool
}

// NewSender makes a sender that has nothing to send yet.
func NewSender(site *Site, leader Leader) *Sender { return &Sender{site: site, leader: leader} }

// Begin sends a state, which it will close, in place of any that is on its way to that follower.
// The state is as of the given entry, and every later one must be passed to Applied.
func (s *Sender) Begin(to api.ReplicaID, state kv.Snapshot, index uint64, term api.Term) {
	if old := s.transferTo(to); old != nil {
		s.end(old)
	}
	tr := &transfer{id: s.site.Lane.Rand().Uint64(), to: to, state: state, log: s.beginLog(to, index, term), ackedAt: s.site.Lane.Now()}
	s.transfers = append(s.transfers, tr)
	s.site.transfers++
	s.readChunk(tr)
}

// Applied takes the next entry of the shard.
func (s *Sender) Applied(e *raftpb.Entry) {
	for _, log := range s.logs {
		log.add(e)
	}
}

// Acked takes a follower's answer to a chunk.
func (s *Sender) Acked(ack *wire.SnapshotAck) {
	at := slices.IndexFunc(s.transfers, func(tr *transfer) bool { return tr.id == ack.Transfer })
	if at < 0 {
		return
	}
	switch tr := s.transfers[at]; {
	case tr.sent == nil || ack.Sequence != tr.sent.Sequence:
	case ack.Refused:
		s.fail(tr)
	case tr.sent.Last:
		s.leader.SnapshotEnded(tr.to, true)
		s.end(tr)
	default:
		tr.sent, tr.ackedAt = nil, s.site.Lane.Now()
		s.sendNext(tr)
	}
}

// Tick repeats a chunk after a short silence, which a long transfer is likely to meet, and gives up after a long one.
func (s *Sender) Tick(now time.Duration) {
	for _, tr := range slices.Clone(s.transfers) {
		if now-tr.ackedAt > chunkTimeout {
			s.fail(tr)
		} else if tr.sent != nil && now-tr.sentAt > chunkTimeout/20 {
			s.send(tr)
		}
	}
	for _, log := range slices.Clone(s.logs) {
		s.tickLog(log, now)
	}
}

// Sending reports whether a snapshot is on its way to a follower.
func (s *Sender) Sending(follower api.ReplicaID) bool { return s.transferTo(follower) != nil }

// Idle reports whether no snapshot is on its way.
func (s *Sender) Idle() bool { return len(s.transfers) == 0 }

// Close ends all transfers, and deletes the catch-up logs.
func (s *Sender) Close() {
	for _, tr := range slices.Clone(s.transfers) {
		s.end(tr)
	}
	for _, log := range slices.Clone(s.logs) {
		s.endLog(log)
	}
}

func (s *Sender) readChunk(tr *transfer) {
	chunk := &wire.SnapshotChunk{To: tr.to, Transfer: tr.id, Sequence: tr.sequence, Last: true}
	tr.reading = true
	tr.sequence++
	size := 0
	s.site.Lane.Offload(func() {
		tr.state.Scan(tr.next, nil, false, func(key, value []byte) bool {
			if size >= s.site.ChunkBytes {
				tr.next, chunk.Last = bytes.Clone(key), false
				return false
			}
			chunk.Keys, chunk.Values = append(chunk.Keys, bytes.Clone(key)), append(chunk.Values, bytes.Clone(value))
			size += len(key) + len(value)
			return true
		})
	}, func() {
		tr.reading = false
		if tr.ended {
			tr.state.Close()
			return
		}
		tr.ahead = chunk
		tr.log.room += roomPerByteSent * uint64(size)
		s.sendNext(tr)
	})
}

// sendNext sends the chunk that was read ahead, once the last is acknowledged.
func (s *Sender) sendNext(tr *transfer) {
	if tr.ended || tr.sent != nil || tr.ahead == nil {
		return
	}
	if wait := tr.sentAt + chunkGap - s.site.Lane.Now(); wait > 0 {
		s.site.Lane.After(wait, func() { s.sendNext(tr) })
		return
	}
	tr.sent, tr.ahead = tr.ahead, nil
	s.send(tr)
	if !tr.sent.Last {
		s.readChunk(tr)
	}
}

func (s *Sender) send(tr *transfer) {
	tr.sentAt = s.site.Lane.Now()
	s.leader.SendChunk(tr.sent)
	failpoint.Hit("snapshot-chunk-sent")
}

func (s *Sender) transferTo(follower api.ReplicaID) *transfer {
	if at := slices.IndexFunc(s.transfers, func(tr *transfer) bool { return tr.to == follower }); at >= 0 {
		return s.transfers[at]
	}
	return nil
}

func (s *Sender) fail(tr *transfer) {
	s.leader.SnapshotEnded(tr.to, false)
	s.end(tr)
	s.endLog(tr.log)
}

// end leaves the state to a read that is under way, which closes it.
func (s *Sender) end(tr *transfer) {
	tr.ended = true
	s.transfers = slices.DeleteFunc(s.transfers, func(other *transfer) bool { return other == tr })
	s.site.transfers--
	if !tr.reading {
		tr.state.Close()
	}
}
