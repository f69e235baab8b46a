package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A paused follower gets no deletes and takes no snapshot, so its own outdated state can keep its disk full for good.
// It therefore discards that state and is rebuilt (rebuild.go), but only once it has proof that the shard has
// everything without it.
//
// It asks its leader, which logs an empty command and answers when that is applied. If the follower's log ends before
// that entry, it was no part of the majority that committed it. So a majority of others has synced all that the shard
// has, since the question was asked. From then on the follower counts as damaged, and its answer to a recovery covers
// only what some other log shows (package rejoin).

const (
	// A state that a snapshot must replace anyway goes when the disk has been full for so long. One that the log could
	// still bring up to date goes later, and only if the shard has shrunk. A lane's discards are as far apart, so that
	// they end once there is room.
	discardAfter, discardShrunkAfter = 3 * time.Second, 20 * time.Second
	// A follower asks this often, and an answer that takes longer proves nothing.
	discardAskInterval = time.Second
)

// discarding paces a lane's discards.
type discarding struct {
	// roomAt is when the disk last had room, or was given some.
	roomAt time.Duration
	askAt  time.Duration
}

func (s *Set) tickDiscards() {
	pace, now := &s.discarding, s.Lane.Now()
	if s.roomForSnapshot() || pace.roomAt == 0 {
		pace.roomAt = now
	}
	if now-pace.roomAt < discardAfter || now < pace.askAt {
		return
	}
	pace.askAt = now + discardAskInterval
	for _, r := range s.replicas {
		if r.shard == api.CatalogShard || r.term != nil || r.leader == 0 || r.applied.Index <= 1 && r.meta.FormerSpace == 0 {
			continue
		}
		question := &wire.Discard{From: r.id, To: r.leader, Run: s.Run, AskedAt: int64(now), Applied: r.applied.Index}
		if now-pace.roomAt >= discardShrunkAfter {
			question.Rows = r.rows()
		}
		r.sendDiscard(r.nodeOf(r.leader), question)
	}
}

func (r *replica) rows() uint64 {
	if counted, ok := r.machine.(shard.Counted); ok {
		return counted.Rows()
	}
	return 0
}

func (r *replica) sendDiscard(node api.NodeID, m *wire.Discard) {
	if node != 0 {
		r.send(node, &wire.Envelope{Body: &wire.Envelope_Discard{Discard: m}})
	}
}

func (r *replica) receiveDiscard(from api.NodeID, m *wire.Discard) {
	if m.Committed != 0 {
		r.discard(m)
	} else if r.term != nil && r.term.leader != nil {
		r.term.considerDiscard(from, m)
	}
}

func (t *term) considerDiscard(from api.NodeID, question *wire.Discard) {
	r, f := t.r, t.follower(question.From)
	first, _ := storage{r}.FirstIndex() // It never fails.
	outdated := question.Applied+1 < first || r.rows() < question.Rows
	if !outdated || !t.goesOnWithout(from) || f.proving || r.disputed() {
		return
	}
	answer, vector := &wire.Discard{From: r.id, To: question.From, Run: question.Run, AskedAt: question.AskedAt}, r.rejoin.Hash()
	f.proving = true
	t.Propose(nil, func(any) {
		// A replica that has lost something meanwhile may have been part of the majority.
		if f.proving, answer.Committed = false, r.applied.Index; r.rejoin.Hash() == vector {
			r.sendDiscard(from, answer)
		}
	})
}

func (r *replica) discard(answer *wire.Discard) {
	s, askedAt := r.set, time.Duration(answer.AskedAt)
	r.flush() // The log must hold all that Raft does.
	fresh := answer.Run == s.Run && askedAt > s.discarding.roomAt && s.Lane.Now()-askedAt < discardAskInterval
	if !fresh || r.log.LastIndex() >= answer.Committed {
		return
	}
	if r.applied.Index > 1 && !s.Rebuild(r.shard, "it is out of date and keeps the disk full, and a majority has everything without it") {
		return
	}
	r = s.byShard[r.shard]
	r.dropFormerSpace()
	r.meta.Store()
	s.discarding.roomAt = s.Lane.Now()
}
