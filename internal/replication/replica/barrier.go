package replica

import (
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A barrier is Raft's ReadIndex. On a leader: note the commit index, hear from a majority that no
// later term has begun, and wait until that index is applied. It is done beside the library, whose
// version passes through a Ready on all three nodes. All the reads of one turn share a round, and all
// shards' rounds share a frame. A follower asks its leader to do that, and waits for the same index.

// A round is repeated after this long, in case it was lost.
const roundRetry = 100 * time.Millisecond

type rounds struct {
	// In order of round and of index. Open requests bound it.
	waiting []barrierRound
	round   uint64 // the last one started
	sentAt  time.Duration
	wanted  bool
	// passed are the routine barriers that have passed, and whose work has yet to run.
	passed []func()
}

type barrierRound struct {
	round, index uint64
	routine      bool
	done         func()
}

func (t *term) Barrier(req *shard.Request, done func()) {
	if req.CallerChecks {
		req.Leadership = t.leadership()
	}
	if req.Leadership != nil {
		done()
		return
	}
	c, routine := &t.rounds, req.Priority() == wire.Routine
	c.waiting = append(c.waiting, barrierRound{round: c.round + 1, routine: routine, done: done})
	if !routine {
		t.wantRound()
	}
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
	commit := r.raft.BasicStatus().GetCommit()
	for i := len(c.waiting) - 1; i >= 0 && c.waiting[i].round == c.round; i-- {
		c.waiting[i].index = commit
	}
	r.set.Counters.Rounds.Add(1)
	for _, v := range r.voters() {
		if v.Replica != r.id {
			r.sendRound(v, t.number, c.round)
		}
	}
	t.follower(r.id).confirmed = c.round
	t.releaseBarriers()
}

// tickRounds starts a round if somebody still has none, or the last one seems lost.
func (t *term) tickRounds(now time.Duration) {
	c := &t.rounds
	if n := len(c.waiting); n > 0 && (c.waiting[n-1].round > c.round || now-c.sentAt >= roundRetry) {
		t.wantRound()
	}
}

// leadership returns what a caller needs to check this leader, or nil while something
// committed is not yet applied: that read must wait for a round of its own.
func (t *term) leadership() *wire.Leadership {
	if t.r.raft.BasicStatus().GetCommit() > t.r.applied.Index {
		return nil
	}
	leadership := &wire.Leadership{Term: t.number, VectorHash: t.r.rejoin.Hash(), Followers: make([]api.ReplicaID, 0, len(t.r.voters()))}
	for _, v := range t.r.voters() {
		if v.Replica != t.r.id {
			leadership.Followers = append(leadership.Followers, v.Replica)
		}
	}
	return leadership
}

// Terms shows the terms of a node's replicas to any goroutine, so that a
// follower's part in a round waits for no lane. A term is shown before any vote
// or acknowledgement in it is sent, and a crash vector before any answer that has it.
// A replica that takes no part in Raft shows nothing.
type Terms struct {
	mu        sync.RWMutex
	byReplica map[api.ReplicaID]shownTerm
}

type shownTerm struct {
	term       api.Term
	vectorHash uint64
}

// Answer turns a round's question into a follower's answer, and reports whether it has one.
func (ts *Terms) Answer(m *wire.ReadIndex) bool {
	ts.mu.RLock()
	shown, ok := ts.byReplica[m.To]
	ts.mu.RUnlock()
	m.From, m.To, m.Ack = m.To, m.From, true
	m.Current, m.VectorHash = shown.term, shown.vectorHash
	return ok
}

func (r *replica) showTerm() {
	ts := r.set.Terms
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if r.closed || !r.rejoin.InRaft() {
		delete(ts.byReplica, r.id)
		return
	}
	if ts.byReplica == nil {
		ts.byReplica = map[api.ReplicaID]shownTerm{}
	}
	term, _, _ := r.log.HardState()
	ts.byReplica[r.id] = shownTerm{api.Term(term), r.rejoin.Hash()}
}

func (r *replica) confirmed(from api.NodeID, m *wire.ReadIndex) {
	switch t := r.term; {
	case t == nil || m.Term != t.number:
	case !r.heeds(from, m.VectorHash, m.From, m.To):
	case m.Current > t.number:
		r.enterTerm(m.Current)
	default:
		f := t.follower(m.From)
		f.confirmed = max(f.confirmed, m.Round)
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
		invariant.Check(t.r.applied.Term == t.number, "a leader reads only once it has applied every earlier term")
		if first.routine {
			t.postpone(first.done)
		} else {
			first.done()
		}
	}
}

// postpone runs routine work in an ordinary event. A round's answer is urgent and cannot yield, and
// one frame of them may release the refreshes of every index shard at every one of the node's base shards.
func (t *term) postpone(done func()) {
	c, lane := &t.rounds, t.r.set.Lane
	c.passed = append(c.passed, done)
	if len(c.passed) > 1 {
		return
	}
	lane.Post(func() {
		passed := c.passed
		c.passed = nil
		for _, done := range passed {
			if !t.current() {
				return
			}
			done()
			lane.Yield()
		}
	})
}
