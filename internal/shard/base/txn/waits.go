package txn

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// A prepared branch may have committed at its home, where somebody may have seen that. So nothing here may say that
// its records are still as they were. One rule covers gets, scans, feeds and the fetches of index shards:
// after its barrier, a read waits for the prepared branches that it finds, and is then made again.
//
// It ignores the branches that are prepared meanwhile. Those cannot have committed before the read arrived,
// and so a stream of transactions cannot keep a read waiting.

// stuckAfter is the age at which a prepared branch is taken to wait for a shard that is down.
const stuckAfter = 2 * time.Second

// wait is something to be done again once a prepared branch has ended.
type wait struct {
	req *shard.Request // nil if nobody has asked
	// upTo is the number of the last branch that had been prepared when the read arrived.
	upTo uint64
	// until, unless 0, is when the read goes on in any case.
	until time.Duration
	again func()
	done  bool
}

func (w *wait) over() bool { return w.done || w.req != nil && w.req.Answered() }

// Quiet reports whether no branch is prepared, or about to be. If so, nothing else in this file need be asked.
func (p *Participant) Quiet() bool { return len(p.ledger.prepared)+p.preparing == 0 }

// met returns the first branch of some kind among those that the present read must heed, or nil.
func (p *Participant) met(such func(*Prepared) bool) *Prepared {
	for _, prepared := range p.ledger.prepared {
		if (p.resumed == nil || prepared.number <= p.resumed.upTo) && such(prepared) {
			return prepared
		}
	}
	return nil
}

func (p *Participant) await(prepared *Prepared, req *shard.Request, again func()) *wait {
	w := &wait{req: req, upTo: p.ledger.count, again: again}
	if p.resumed != nil {
		w.upTo, w.until = p.resumed.upTo, p.resumed.until
	}
	prepared.waits = append(prepared.waits, w)
	return w
}

// resume makes some reads again. Each must do all its reading before it returns, and must start no other request's.
func (p *Participant) resume(waits []*wait) {
	outer := p.resumed
	for _, w := range waits {
		if !w.over() {
			w.done, p.resumed = true, w
			w.again()
		}
	}
	p.resumed = outer
}

// DelaysRead reports whether an answer shows a record that a prepared branch changes.
// The answer must then be dropped, and again is called once that branch has ended.
func (p *Participant) DelaysRead(req *shard.Request, shows func(key []byte) bool, again func()) bool {
	prepared := p.met(func(prepared *Prepared) bool { return prepared.changes(shows) })
	if prepared != nil {
		p.await(prepared, req, again)
	}
	return prepared != nil
}

// DelaysFetch is DelaysRead for the fetches of some index shards. Those must get their changes even while a home
// is down, so the delays add up to at most the given time. Unsettled then tells which shards are not current.
func (p *Participant) DelaysFetch(req *shard.Request, indexes []api.ShardID, most time.Duration, again func()) bool {
	prepared := p.met(func(prepared *Prepared) bool { return slices.ContainsFunc(indexes, prepared.concerns) })
	now := p.term.Now()
	if prepared == nil || p.resumed != nil && now >= p.resumed.until {
		return false
	}
	w := p.await(prepared, req, again)
	if w.until == 0 {
		w.until = now + most
	}
	p.term.After(w.until-now, func() { p.resume([]*wait{w}) })
	return true
}

// Unsettled reports whether an index shard may lack a change that has committed at another shard.
// It must then be told neither that it is current, nor that it has a lease.
func (p *Participant) Unsettled(index api.ShardID) bool {
	return p.met(func(prepared *Prepared) bool { return prepared.concerns(index) }) != nil
}

// WhenQuiet calls again once no branch is prepared, which must not be so now. New branches give way until then.
// The request may be nil.
func (p *Participant) WhenQuiet(req *shard.Request, again func()) {
	p.quiet = append(p.quiet, &wait{req: req, again: again})
}

func (p *Participant) resumeIfQuiet() {
	if len(p.quiet) == 0 || !p.Quiet() {
		return
	}
	waits := p.quiet
	p.quiet = nil
	for _, w := range waits {
		if !w.over() {
			w.again()
		}
	}
}

// draining reports whether new branches must give way. While one is stuck, that would stop all others to no end.
func (p *Participant) draining() bool { return len(p.quiet) > 0 && !p.Stuck() }

// Stuck reports whether a prepared branch has waited so long that some shard of its transaction must be down.
func (p *Participant) Stuck() bool {
	if len(p.ledger.prepared) == 0 {
		return false
	}
	return p.term.Now()-p.branches[idOf(p.ledger.prepared[0].Id)].beganAt > stuckAfter
}
