package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// This is Raft's ReadIndex: note the commit index, hear from a majority that no
// later term has begun, and wait until that index is applied. It is done beside
// the library, whose version passes through a Ready on all three nodes. All the
// reads of one turn share a round, and all shards' rounds share a frame.

// A round is repeated after this long, in case it was lost.
const confirmRetry = 100 * time.Millisecond

type confirms struct {
	// In order of round and of index. Open requests bound it.
	waiting            []confirm
	round              uint64 // the last one started
	sentAt             time.Duration
	wanted             bool
	answered, quickest uint64
}

type confirm struct {
	round, index uint64
	done         func()
}

func (t *term) Confirm(done func()) {
	t.ConfirmSoon(done)
	t.wantRound()
}

func (t *term) ConfirmSoon(done func()) {
	c := &t.confirms
	c.waiting = append(c.waiting, confirm{round: c.round + 1, done: done})
}

func (t *term) wantRound() {
	if !t.confirms.wanted {
		t.confirms.wanted = true
		t.r.set.confirming = append(t.r.set.confirming, t)
	}
}

func (t *term) startConfirm() {
	c, r := &t.confirms, t.r
	c.wanted, c.sentAt = false, r.set.Lane.Now()
	c.round++
	commit := r.raft.BasicStatus().GetCommit()
	for i := len(c.waiting) - 1; i >= 0 && c.waiting[i].round == c.round; i-- {
		c.waiting[i].index = commit
	}
	r.set.Counters.Confirms.Add(1)
	for _, v := range r.applied.Group.Voters {
		if v.Replica != r.id {
			r.send(v.Node, &wire.Envelope{Body: &wire.Envelope_Confirm{Confirm: &wire.Confirm{From: r.id, To: v.Replica, Term: t.number, Round: c.round, Spare: c.quickest != 0 && v.Replica != c.quickest}}})
		}
	}
	t.follower(r.id).confirmed = c.round
	if commit > r.applied.Index {
		r.flush()
	}
	t.releaseConfirmed()
}

// tickConfirm starts a round if somebody still has none, or the last one seems lost.
func (t *term) tickConfirm(now time.Duration) {
	c := &t.confirms
	if n := len(c.waiting); n > 0 && (c.waiting[n-1].round > c.round || now-c.sentAt >= confirmRetry) {
		t.wantRound()
	}
}

func (r *replica) receiveConfirm(from uint32, m *wire.Confirm) {
	if !m.Ack {
		// Raft's term is never behind a vote that this replica has sent.
		term := max(m.Term, r.raft.BasicStatus().GetTerm())
		r.send(from, &wire.Envelope{Body: &wire.Envelope_Confirm{Confirm: &wire.Confirm{From: r.id, To: m.From, Term: m.Term, Round: m.Round, Ack: true, Spare: m.Spare, Later: term}}})
		return
	}
	switch t := r.term; {
	case t == nil || m.Term != t.number:
	case m.Later > t.number:
		r.enterTerm(m.Later)
	default:
		f := t.follower(m.From)
		f.confirmed = max(f.confirmed, m.Round)
		if m.Round > t.confirms.answered {
			t.confirms.answered, t.confirms.quickest = m.Round, m.From
		}
		t.releaseConfirmed()
	}
}

func (t *term) releaseConfirmed() {
	c := &t.confirms
	for len(c.waiting) > 0 {
		first := c.waiting[0]
		if first.index > t.r.applied.Index || !t.majority(func(id uint64) bool { return t.follower(id).confirmed >= first.round }) {
			return
		}
		c.waiting[0], c.waiting = confirm{}, c.waiting[1:]
		first.done()
	}
}
