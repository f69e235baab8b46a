package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A barrier is Raft's ReadIndex. On a leader: note the commit index, hear from a majority that no
// later term has begun, and wait until that index is applied. We do not use the Raft library's
// ReadIndex, which would wait for the lane on every replica. All the reads of one turn share a round, and all
// shards' rounds share a frame.
//
// There is no leader lease, since a paused leader could not tell that it had run out. An index shard's rounds also
// bring it other nodes' clocks (clocks.go). Most queries need no round, since their clients ask a follower (proviso.go).

// A round is repeated after this long, in case it was lost.
const roundRetry = 100 * time.Millisecond

type rounds struct {
	// In order of round and of index. Open requests bound it.
	waiting []barrierRound
	round   uint64 // the last one started
	sentAt  time.Duration
	// toAllAt is when a round last went to every follower.
	toAllAt time.Duration
	wanted  bool
	// timedFrom is the first round that asked for clocks, or 0.
	timedFrom uint64
}

type barrierRound struct {
	round, index uint64
	sentAt       time.Duration
	done         func()
	// req is nil unless done is only for the sake of a client's request.
	req *shard.Request
}

func (t *term) Barrier(req *shard.Request, done func()) {
	if req.CallerChecks {
		req.Leadership = t.leadership()
	}
	if req.Leadership != nil {
		done()
		return
	}
	req.Timeline.Await(shard.AwaitsReplicas, t.r.set.Lane)
	t.afterRound(done)
	if c := &t.rounds; req.ForClient() {
		c.waiting[len(c.waiting)-1].req = req
	}
}

func (t *term) afterRound(done func()) {
	c := &t.rounds
	c.waiting = append(c.waiting, barrierRound{round: c.round + 1, done: done})
	t.wantRound()
}

func (t *term) wantRound() {
	if !t.rounds.wanted {
		t.rounds.wanted = true
		t.r.set.wantingRounds = append(t.r.set.wantingRounds, t)
	}
}

func (t *term) startRound() {
	c, r := &t.rounds, t.r
	c.wanted, c.sentAt = false, r.set.Lane.Now()
	c.round++
	commit := r.raft.Commit()
	for i := len(c.waiting) - 1; i >= 0 && c.waiting[i].round == c.round; i-- {
		c.waiting[i].index, c.waiting[i].sentAt = commit, c.sentAt
	}
	r.set.Counters.Rounds.Add(1)
	if t.asksForClocks() {
		c.timedFrom = cmp.Or(c.timedFrom, c.round)
		t.chooseOutsiders()
	}
	spared := t.sparedFollower()
	if t.clocks.third.wanted {
		spared, t.clocks.third.wanted = 0, false
	}
	if t.thrift.spared = nil; spared == 0 {
		c.toAllAt = c.sentAt
	}
	for _, v := range r.voters() {
		if v.Replica == spared {
			shortcut.Took(shortcut.SparedRound)
			t.thrift.spared = v
		} else if v.Replica != r.id {
			t.sendRound(v.Node, v.Replica)
		}
	}
	for _, node := range t.clocks.outsiders {
		t.sendRound(node, 0)
	}
	t.follower(r.id).confirmed = c.round
	t.releaseBarriers()
	t.watchRound()
}

// tickRounds starts a round if the last one seems lost, or to keep the readings of clocks fresh.
// It forgets the clients' requests that have ended, whose memory nobody is charged for any more.
func (t *term) tickRounds(now time.Duration) {
	c := &t.rounds
	c.waiting = slices.DeleteFunc(c.waiting, func(b barrierRound) bool { return b.req != nil && b.req.Answered() })
	t.clocks.third.forgetAnswered()
	t.releaseThirdClock()
	if t.clocks.InUse(now) && !t.clocks.local && now-c.toAllAt >= peerclock.Interval || len(c.waiting) > 0 && now-c.sentAt >= roundRetry {
		t.wantRound()
	}
}

// leadership returns what a caller needs to check this leader, or nil while something
// committed is not yet applied: that read must wait for a round of its own.
func (t *term) leadership() *wire.Leadership {
	if t.r.raft.Commit() > t.r.applied.Index {
		return nil
	}
	if t.r.set.wasAbsent() {
		return nil // The caller would count followers that this leader may not.
	}
	leadership := &wire.Leadership{Term: t.number, VectorHash: t.r.rejoin.Hash(), Followers: make([]api.ReplicaID, 0, len(t.r.voters()))}
	for _, v := range t.r.voters() {
		if v.Replica != t.r.id {
			leadership.Followers = append(leadership.Followers, v.Replica)
		}
	}
	return leadership
}

func (r *replica) confirmed(from api.NodeID, m *wire.ReadIndex) {
	switch t := r.term; {
	case m.Term == 0:
		r.inquiry.hear(from, m)
	case t == nil || m.Term != t.number:
	case m.From == 0: // It is from outside the group.
		t.roundAnswered(from, m)
	case !r.heeds(from, m.VectorHash, m.From, m.To):
	case m.Current > t.number:
		r.enterTerm(m.Current)
	default:
		f := t.follower(m.From)
		f.confirmed = max(f.confirmed, m.Round)
		t.thrift.rounds.answered(m.From, m.Round, t.Now())
		t.roundAnswered(from, m)
	}
}

func (t *term) roundAnswered(from api.NodeID, m *wire.ReadIndex) {
	if m.WantsClock {
		t.clocks.Hear(peerclock.Reading{Node: from, Run: m.Run, Time: time.Duration(m.Clock)}, m.Round, time.Duration(m.AskedAt), t.Now())
		t.chooseClocks(m.Round)
		t.releaseThirdClock()
	}
	t.releaseBarriers()
}

// pass reports whether enough nodes have answered a round, and if so has the leader go by their clocks.
func (t *term) pass(round uint64) bool {
	if !t.majority(func(id api.ReplicaID) bool { return t.follower(id).confirmed >= round }) {
		return false
	}
	if from := t.rounds.timedFrom; from == 0 || round < from {
		return true
	}
	return t.chooseClocks(round)
}

func (t *term) releaseBarriers() {
	c := &t.rounds
	var passed uint64
	for len(c.waiting) > 0 {
		first := c.waiting[0]
		if first.index > t.r.applied.Index {
			return
		}
		if first.round != passed {
			if enough := t.pass(first.round); !enough {
				return
			}
			passed = first.round
		}
		fifo.Pop(&c.waiting)
		invariant.Check(t.r.applied.Term == t.number || t.standstill != nil, "a leader reads only once it has applied every earlier term, or knows what those leave undecided")
		first.done()
	}
}
