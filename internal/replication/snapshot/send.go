package snapshot

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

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
	Alive(follower api.ReplicaID) bool
	// FirstIndex returns the oldest entry of the node's log.
	FirstIndex() uint64
}

// Sender sends the snapshots of one leader's term. It has at most one transfer and one catch-up log for each follower.
type Sender struct {
	site      *Site
	leader    Leader
	transfers []*transfer
	logs      []*CatchUpLog
	paces     []*pace
	paceable  bool
}

// A transfer's first chunk has only the position, and its answer tells how far the follower's keys go. Up to there the
// chunks are digests, and each answer that finds a difference is followed by those blocks. The rest is sent in full.
type transfer struct {
	id   uint64
	to   api.ReplicaID
	node api.NodeID
	log  *CatchUpLog
	source

	reception uint64
	ahead     []*outgoing // read, and not yet sent
	sent      []*outgoing // from the first that is not yet acknowledged
	sequence  uint64      // of the next chunk to be sent
	// window is how many may be on their way, and quickest the shortest time that one took to be acknowledged.
	window   int
	quickest time.Duration
	dueAt    time.Duration
	sentAt   time.Duration
	ackedAt  time.Duration
	reading  bool
	readAll  bool
	waking   bool // a timer is set for dueAt
	ended    bool
}

type outgoing struct {
	*wire.SnapshotChunk
	// withheld are the blocks of which the chunk has only digests.
	withheld []*wire.SnapshotBlock
	size     int // of the pairs
	sentAt   time.Duration
	ack      *wire.SnapshotAck
}

func (o *outgoing) digests() bool { return o.withheld != nil }

// NewSender makes a sender that has nothing to send yet. Paceable says that the shard's entries come from writes which heed HoldsWrites.
func NewSender(site *Site, leader Leader, paceable bool) *Sender {
	return &Sender{site: site, leader: leader, paceable: paceable}
}

// Begin sends a state, which it will close, in place of any that is on its way to that follower.
// The state is as of the given entry, and every later one must be passed to Applied.
func (s *Sender) Begin(to api.ReplicaID, node api.NodeID, state kv.Snapshot, index uint64, term api.Term) {
	if old := s.transferTo(to); old != nil {
		s.end(old)
	}
	tr := &transfer{id: s.site.Lane.Rand().Uint64(), to: to, node: node, source: source{state: state}, log: s.beginLog(to, index, term), ackedAt: s.site.Lane.Now()}
	s.transfers = append(s.transfers, tr)
	s.site.transfers = append(s.site.transfers, node)
	s.send(tr, &outgoing{SnapshotChunk: &wire.SnapshotChunk{Position: state.Get(s.site.PositionKey)}})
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
	tr := s.transfers[at]
	at = slices.IndexFunc(tr.sent, func(o *outgoing) bool { return o.Sequence == ack.Sequence })
	switch {
	case at < 0:
	case ack.Refused:
		s.fail(tr)
	case tr.sent[at].Last:
		for _, o := range tr.sent {
			s.earn(tr.log, o.size)
		}
		s.leader.SnapshotEnded(tr.to, true)
		s.end(tr)
	default:
		tr.sent[at].ack, tr.ackedAt = ack, s.site.Lane.Now()
		tr.adjustWindow(tr.ackedAt - tr.sent[at].sentAt)
		for len(tr.sent) > 0 && tr.sent[0].ack != nil { // In order, for the blocks that differ must be sent in order.
			first := tr.sent[0]
			tr.sent = slices.Delete(tr.sent, 0, 1)
			s.followUp(tr, first)
		}
		s.sendNext(tr)
	}
}

// adjustWindow keeps chunks from queueing on a slow link, where Raft's messages would wait behind them.
func (tr *transfer) adjustWindow(took time.Duration) {
	Note("rtt", took)
	Note("window", time.Duration(tr.window)*time.Microsecond)
	tr.quickest = min(cmp.Or(tr.quickest, took), took)
	if tr.window = min(tr.window+1, window); took > tr.quickest+maxQueueing {
		tr.window = 1
	}
}

func (s *Sender) followUp(tr *transfer, o *outgoing) {
	s.earn(tr.log, o.size)
	if o.Sequence == 0 {
		tr.reception, tr.heldThrough = o.ack.Reception, o.ack.HeldThrough
	}
	var differing []*wire.SnapshotBlock
	for i, b := range o.withheld {
		if o.ack.Differing&(1<<i) != 0 {
			differing = append(differing, b)
		}
	}
	if differing != nil {
		s.send(tr, &outgoing{SnapshotChunk: &wire.SnapshotChunk{Blocks: differing}})
	}
}

// Tick repeats chunks after a short silence, which a long transfer is likely to meet, and gives up after a long one.
func (s *Sender) Tick(now time.Duration) {
	for _, tr := range slices.Clone(s.transfers) {
		if now-tr.ackedAt > chunkTimeout {
			s.noteSilence(tr.to)
			s.fail(tr)
		} else if now-tr.sentAt > chunkTimeout/20 {
			s.repeat(tr)
		}
	}
	for _, log := range slices.Clone(s.logs) {
		s.tickLog(log, now)
	}
	s.tickPaces(now)
}

// Sending reports whether a snapshot is on its way to a follower.
func (s *Sender) Sending(follower api.ReplicaID) bool { return s.transferTo(follower) != nil }

// Idle reports whether no snapshot is on its way.
func (s *Sender) Idle() bool { return len(s.transfers) == 0 }

// Done reports whether Tick has nothing to do: every follower has its snapshot, and has caught up from it.
func (s *Sender) Done() bool { return s.Idle() && len(s.logs) == 0 && len(s.paces) == 0 }

// Close ends all transfers, and deletes the catch-up logs.
func (s *Sender) Close() {
	for _, tr := range slices.Clone(s.transfers) {
		s.end(tr)
	}
	for _, log := range slices.Clone(s.logs) {
		s.endLog(log)
	}
}

// readAhead reads one batch of chunks while another is sent.
func (s *Sender) readAhead(tr *transfer) {
	batch := s.site.batch()
	if tr.reading || tr.readAll || len(tr.ahead) > batch {
		return
	}
	tr.reading = true
	var chunks []*outgoing
	s.site.offload(sending, func() { chunks = tr.read(s.site, batch) }, func() {
		tr.reading, tr.readAll = false, tr.next == nil
		if tr.ended {
			tr.state.Close()
			return
		}
		tr.ahead = append(tr.ahead, chunks...)
		s.sendNext(tr)
	})
}

// sendNext sends the chunks that were read ahead, as far as the window has room for them.
func (s *Sender) sendNext(tr *transfer) {
	for len(tr.ahead) > 0 && !tr.waking && len(tr.sent) < max(tr.window/len(s.site.transfers), 1) {
		o, now := tr.ahead[0], s.site.Lane.Now()
		if !o.digests() && slices.ContainsFunc(tr.sent, (*outgoing).digests) {
			break // Lower keys may have to be sent first.
		}
		if now < tr.dueAt {
			tr.waking = true
			s.site.Lane.After(tr.dueAt-now, func() {
				if tr.waking = false; !tr.ended {
					s.sendNext(tr)
				}
			})
			break
		}
		tr.ahead, tr.dueAt = slices.Delete(tr.ahead, 0, 1), now+s.site.ChunkGap
		s.send(tr, o)
	}
	s.readAhead(tr)
}

func (s *Sender) send(tr *transfer, o *outgoing) {
	o.To, o.Transfer, o.Reception, o.Sequence = tr.to, tr.id, tr.reception, tr.sequence
	tr.sequence++
	o.sentAt = s.site.Lane.Now()
	tr.sent, tr.sentAt = append(tr.sent, o), o.sentAt
	s.leader.SendChunk(o.SnapshotChunk)
	failpoint.Hit("snapshot-chunk-sent")
}

func (s *Sender) repeat(tr *transfer) {
	tr.sentAt = s.site.Lane.Now()
	for _, o := range tr.sent {
		if o.ack == nil {
			s.leader.SendChunk(o.SnapshotChunk)
		}
	}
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
	at := slices.Index(s.site.transfers, tr.node)
	s.site.transfers = slices.Delete(s.site.transfers, at, at+1)
	if !tr.reading {
		tr.state.Close()
	}
}
