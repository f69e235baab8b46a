package host

import (
	"sync"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// submission is a client's request from its admission until its answer. Then its memory is used again.
// That of the shard.Request cannot be, since timers and queues go on asking whether it has been answered.
type submission struct {
	worker  *worker
	shard   api.ShardID
	request *shard.Request
	respond func(*wire.Reply)
	// counted says that it counts as open. A bulk request does not, since it may wait for long without loading the lane.
	counted bool
	parts   int
	// These are made once, since each would otherwise be an allocation.
	onTurn  func()
	onReply func(*wire.Reply)
}

var spareSubmissions sync.Pool

func (w *worker) newSubmission(id api.ShardID, req *wire.Request, respond func(*wire.Reply)) *submission {
	s, _ := spareSubmissions.Get().(*submission)
	if s == nil {
		s = &submission{}
		s.onTurn, s.onReply = s.serve, s.answer
	}
	s.worker, s.shard, s.respond, s.counted, s.parts = w, id, respond, !req.Bulk(), req.Parts()
	if s.counted {
		w.accounts.AddOpen(req.Account, 1)
	} else {
		w.admission.Done()
	}
	return s
}

func (s *submission) serve() {
	w, id, r := s.worker, s.shard, s.request // The answer may come at once.
	w.lane.Foreground(r.Account)
	if r.NextHop != 0 {
		w.caller.Forward(r, id, r.Request, r.Deadline-w.lane.Now(), r.Reply)
	} else {
		w.serveInTime(id, r)
	}
}

func (s *submission) answer(reply *wire.Reply) {
	if w := s.worker; s.counted {
		w.accounts.AddOpen(s.request.Account, -1)
		w.admission.DoneWithParts(s.parts)
	}
	s.respond(reply)
	*s = submission{onTurn: s.onTurn, onReply: s.onReply}
	spareSubmissions.Put(s)
}
