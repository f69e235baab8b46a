package ingest

import (
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A leave mark says that a write may be about to remove one of a record's entries, or to outdate the copy that it carries.
//
// It need not be logged. A mark only limits what a source lease covers, and a new leader here starts
// with no leases. The source is told which leader has its mark, and grants any other no lease until
// the marked attempt is decided (base/lease.go).

// Mark places a leave mark, and acknowledges it after a barrier. Without the barrier a later leader
// might hold a lease already, from an earlier leader of the source, and would never hear of the mark.
func (in *Ingester) Mark(req *shard.Request, source int, mark *wire.Intent) {
	if in.place(req, in.sources[source], mark) {
		in.Acknowledge(req)
	}
}

// place returns false if the request has been answered.
func (in *Ingester) place(req *shard.Request, s *source, mark *wire.Intent) bool {
	switch {
	case req.Answered():
		return false
	case mark.Committed != 0 && mark.Committed <= s.visible && mark.Timeline == s.timeline:
		// Its change has done the job. In another timeline that LSN may be of a change that a restore has lost.
	case in.marks.Count() >= state.MaxIntents:
		req.Fail(in.state.TooManyIntents(in.term))
		return false
	default:
		s.stir()
		in.marks.Place(s.position, mark)
	}
	return true
}

// Acknowledge answers a mark that has been placed, or whose source has been replaced by its children, so that all its changes are visible.
func (in *Ingester) Acknowledge(req *shard.Request) {
	in.term.Barrier(req, func() { in.acknowledgeNow(req) })
}

// acknowledgeNow follows a barrier that began after the request had arrived.
func (in *Ingester) acknowledgeNow(req *shard.Request) {
	failpoint.Hit("intent-placed")
	if push := req.GetFeed(); push != nil {
		in.term.Tell(req.From, in.acknowledgement.of(push))
		req.Reply(nil)
		return
	}
	req.Reply(&wire.Reply{Result: &wire.Reply_MarkedBy{MarkedBy: in.id}})
}

// acknowledgement is the memory of every answer to a push, which Tell copies.
type acknowledgement struct {
	request wire.Request
	op      wire.Request_Invalidated
	change  wire.Position
}

func (a *acknowledgement) of(push *wire.Feed) *wire.Request {
	a.change.Lsn, a.change.Timeline = push.Through, push.Leader
	a.request.Op, a.op.Invalidated = &a.op, &a.change
	return &a.request
}

// Marks returns how many leave marks there are.
func (in *Ingester) Marks() int { return in.marks.Count() }

// endMarks must be called as a feed becomes visible, and no sooner.
func (in *Ingester) endMarks(s *source, feed *wire.Feed) {
	if !in.marks.AnyFrom(s.position) {
		return
	}
	for _, change := range feed.Mutations {
		in.marks.End(s.position, change)
	}
	in.marks.EndBelow(s.position, feed.Resolved)
}
