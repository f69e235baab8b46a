package replica

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// askIndexTimeout outlasts an election.
const askIndexTimeout = time.Second

// following is a follower's side of its barriers. Open requests bound both lists.
type following struct {
	reader shard.Reader
	// unasked came after the question that is under way, if one is, and so need the next.
	unasked []barrier
	asking  bool
	// catchingUp have their index.
	catchingUp []barrier
}

type barrier struct {
	req   *shard.Request
	index uint64
	done  func()
}

// Barrier is that of a follower. A term has its own.
func (e env) Barrier(req *shard.Request, done func()) {
	e.r.unasked = append(e.r.unasked, barrier{req: req, done: func() {
		if e.current() {
			done()
		}
	}})
	e.r.askIndex()
}

func (r *replica) askIndex() {
	if r.asking || len(r.unasked) == 0 {
		return
	}
	asked := r.unasked
	r.asking, r.unasked = true, nil
	r.set.Caller.Call(r.shard, r.shard, &wire.Request{Op: &wire.Request_AskIndex{AskIndex: true}}, askIndexTimeout, func(reply *wire.Reply) {
		if r.closed {
			return
		}
		r.asking = false
		r.indexCame(asked, reply.GetReadIndex())
		r.askIndex()
	})
}

func (r *replica) indexCame(asked []barrier, committed *wire.LogEnd) {
	for _, b := range asked {
		if committed == nil || !r.normal() {
			b.req.Fail(notLeader(r.shard, 0))
			continue
		}
		b.index = committed.Index
		r.catchingUp = append(r.catchingUp, b)
	}
	if committed != nil && r.leader != 0 && r.term == nil {
		r.learnCommit(r.leader, committed) // The leader would not say so until its next message.
	}
	r.releaseCaughtUp()
}

func (r *replica) releaseCaughtUp() {
	waiting := r.catchingUp
	r.catchingUp = nil
	for _, b := range waiting {
		if b.index <= r.applied.Index {
			b.done()
		} else if !b.req.Answered() {
			r.catchingUp = append(r.catchingUp, b)
		}
	}
	r.unasked = slices.DeleteFunc(r.unasked, func(b barrier) bool { return b.req.Answered() })
}

// tellIndex is the leader's side.
func (t *term) tellIndex(req *shard.Request) {
	t.Barrier(req, func() {
		applied := &wire.LogEnd{Term: t.r.applied.Term, Index: t.r.applied.Index}
		req.Reply(&wire.Reply{Result: &wire.Reply_ReadIndex{ReadIndex: applied}})
	})
}
