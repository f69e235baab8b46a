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

// discards has a lane's replicas discard their states, one at a time.
type discards struct {
	set *Set
	// roomAt is when the disk last had room, or was given some.
	roomAt time.Duration
	askAt  time.Duration
}

func (d *discards) tick() {
	s, now := d.set, d.set.Lane.Now()
	if s.roomForSnapshot() || d.roomAt == 0 {
		d.roomAt = now
	}
	if now-d.roomAt < discardAfter || now < d.askAt {
		return
	}
	d.askAt = now + discardAskInterval
	for _, r := range s.replicas {
		if r.shard == api.CatalogShard || r.term != nil || r.leader == 0 || r.applied.Index <= 1 && r.meta.FormerSpace == 0 {
			continue
		}
		question := &wire.Discard{From: r.id, To: r.leader, Run: s.Run, AskedAt: int64(now), Applied: r.applied.Index}
		if now-d.roomAt >= discardShrunkAfter {
			question.Rows = rowsOf(r)
		}
		sendDiscard(r, r.nodeOf(r.leader), question)
	}
}

func rowsOf(r *replica) uint64 {
	if counted, ok := r.machine.(shard.Counted); ok {
		return counted.Rows()
	}
	return 0
}

func sendDiscard(r *replica, node api.NodeID, m *wire.Discard) {
	if node != 0 {
		r.send(node, &wire.Envelope{Body: &wire.Envelope_Discard{Discard: m}})
	}
}

func (d *discards) receive(r *replica, from api.NodeID, m *wire.Discard) {
	if m.Committed != 0 {
		d.carryOut(r, m)
	} else if r.term != nil && r.term.leader != nil {
		r.term.considerDiscard(from, m)
	}
}

func (t *term) considerDiscard(from api.NodeID, question *wire.Discard) {
	r, f := t.r, t.follower(question.From)
	first, _ := storage{r}.FirstIndex() // It never fails.
	outdated := question.Applied+1 < first || rowsOf(r) < question.Rows
	if !outdated || !t.goesOnWithout(from) || f.proving || r.disputed() {
		return
	}
	answer, vector := &wire.Discard{From: r.id, To: question.From, Run: question.Run, AskedAt: question.AskedAt}, r.rejoin.Hash()
	f.proving = true
	t.Propose(nil, func(any) {
		// A replica that has lost something meanwhile may have been part of the majority.
		if f.proving, answer.Committed = false, r.applied.Index; r.rejoin.Hash() == vector {
			sendDiscard(r, from, answer)
		}
	})
}

func (d *discards) carryOut(r *replica, answer *wire.Discard) {
	s, askedAt := d.set, time.Duration(answer.AskedAt)
	r.flush() // The log must hold all that Raft does.
	fresh := answer.Run == s.Run && askedAt > d.roomAt && s.Lane.Now()-askedAt < discardAskInterval
	if !fresh || r.log.LastIndex() >= answer.Committed {
		return
	}
	if r.applied.Index > 1 && !s.Rebuild(r.shard, "it is out of date and keeps the disk full, and a majority has everything without it") {
		return
	}
	r = s.byShard[r.shard]
	r.dropFormerSpace()
	r.meta.Store()
	d.roomAt = s.Lane.Now()
}
