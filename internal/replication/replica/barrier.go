package replica

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/lease"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A barrier is Raft's ReadIndex. On a leader: note the commit index, hear from a majority that no
// later term has begun, and wait until that index is applied. We do not use the Raft library's
// ReadIndex, which would wait for the lane on every replica. All the reads of one turn share a round, and all
// shards' rounds share a frame.
//
// A query of an index, or a leave mark, needs no round while the leader lease holds (package lease). Rounds renew it.

// A round is repeated after this long, in case it was lost.
const roundRetry = 100 * time.Millisecond

type rounds struct {
	// In order of round and of index. Open requests bound it.
	waiting []barrierRound
	round   uint64 // the last one started
	sentAt  time.Duration
	wanted  bool
}

type barrierRound struct {
	round, index uint64
	done         func()
	// req is nil unless done is only for the sake of a client's request.
	req *shard.Request
}

func (t *term) Barrier(req *shard.Request, done func()) {
	if req.MayUseLeaderLease() && !req.NoLeaderLease && t.useLease() {
		t.r.set.Counters.LeasedReads.Add(1)
		done()
		return
	}
	if req.CallerChecks {
		req.Leadership = t.leadership()
	}
	if req.Leadership != nil {
		done()
		return
	}
	t.afterRound(done)
	if waiting := t.rounds.waiting; req.ForClient() {
		waiting[len(waiting)-1].req = req
	}
}

func (t *term) afterRound(done func()) {
	c := &t.rounds
	c.waiting = append(c.waiting, barrierRound{round: c.round + 1, done: done})
	t.wantRound()
}

// useLease reports whether this replica is sure to lead, and has applied all that it has committed.
// The promises are counted against the present voters each time, since a move may have changed those.
func (t *term) useLease() bool {
	now := t.instant()
	t.lease.Want(now.Monotonic)
	held := t.majority(func(id api.ReplicaID) bool { return id == t.r.id || t.lease.Binds(id, now) })
	return held && t.r.raft.Commit() <= t.r.applied.Index
}

func (t *term) instant() lease.Instant {
	return lease.Instant{Monotonic: t.Now(), Wall: time.Duration(t.Wall().UnixNano())}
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
		c.waiting[i].index = commit
	}
	r.set.Counters.Rounds.Add(1)
	var promise *wire.Asked
	if now := t.instant(); t.lease.Wanted(now.Monotonic) {
		promise = &wire.Asked{Monotonic: int64(now.Monotonic), Wall: int64(now.Wall)}
	}
	for _, v := range r.voters() {
		if v.Replica != r.id {
			r.sendRound(v, t.number, c.round, promise)
		}
	}
	t.follower(r.id).confirmed = c.round
	t.releaseBarriers()
}

// tickRounds starts a round if the last one seems lost, or to renew the lease.
// It forgets the clients' requests that have ended, whose memory nobody is charged for any more.
func (t *term) tickRounds(now time.Duration) {
	c := &t.rounds
	c.waiting = slices.DeleteFunc(c.waiting, func(b barrierRound) bool { return b.req != nil && b.req.Answered() })
	if t.lease.Wanted(now) || len(c.waiting) > 0 && now-c.sentAt >= roundRetry {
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
		r.inquiryAnswered(from, m)
	case t == nil || m.Term != t.number:
	case !r.heeds(from, m.VectorHash, m.From, m.To):
	case m.Current > t.number:
		r.enterTerm(m.Current)
	default:
		f := t.follower(m.From)
		f.confirmed = max(f.confirmed, m.Round)
		if asked := m.Promise; asked != nil {
			t.lease.Promised(m.From, lease.Instant{Monotonic: time.Duration(asked.Monotonic), Wall: time.Duration(asked.Wall)})
		}
		t.releaseBarriers()
	}
}

func (t *term) releaseBarriers() {
	c := &t.rounds
	for len(c.waiting) > 0 {
		first := c.waiting[0]
		if first.index > t.r.applied.Index || !t.majority(func(id api.ReplicaID) bool { return t.follower(id).confirmed >= first.round }) {
			return
		}
		c.waiting[0], c.waiting = barrierRound{}, c.waiting[1:]
		invariant.Check(t.r.applied.Term == t.number || t.standstill != nil, "a leader reads only once it has applied every earlier term, or knows what those leave undecided")
		first.done()
	}
}
