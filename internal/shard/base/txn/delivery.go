package txn

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// forgetAfter is how long a decision that has been delivered waits for the next commit to take it out of the ledger.
const forgetAfter = 20 * time.Millisecond

// Idle reports whether the shard has no decision, and is not about to. Only then may it log a seal,
// after which its participants could not tell its commits from aborts.
func (h *Home) Idle() bool { return len(h.local.ledger.decisions)+h.deciding == 0 }

// Stuck reports whether a decision waits for a participant that does not answer.
func (h *Home) Stuck() bool { return h.undelivered > 0 }

// Inquire tells a participant whether an attempt has been aborted. After the barrier no other leader can
// have a decision that this one lacks, and a decision applies only in the term of the leader that made the attempt.
func (h *Home) Inquire(req *shard.Request, t *wire.TxnID) {
	h.term.Barrier(req, func() {
		running := t.Leader == h.leader && h.running[t.Sequence] != nil
		aborted := !running && h.local.ledger.findDecision(t) < 0
		req.Reply(&wire.Reply{Result: &wire.Reply_TxnAborted{TxnAborted: aborted}})
	})
}

// deliver has every participant apply its branch, however long that takes. It passes on the results that they send.
// Those are lost with a call that times out, and must then be collected by sending the whole transaction again.
func (h *Home) deliver(d *wire.TxnDecision, timeout time.Duration, done func(results []*wire.TxnOutcome)) {
	var results []*wire.TxnOutcome
	left := len(d.Participants)
	for _, to := range d.Participants {
		h.deliverTo(to, d, timeout, false, func(vote *wire.TxnVote) {
			results = append(results, vote.GetOutcomes()...)
			if left--; left == 0 {
				h.forgetSoon(d.Id)
				done(results)
			}
		})
	}
}

func (h *Home) deliverTo(to api.ShardID, d *wire.TxnDecision, timeout time.Duration, failed bool, done func(*wire.TxnVote)) {
	delivered := func(vote *wire.TxnVote) {
		if failed {
			h.undelivered--
		}
		done(vote)
	}
	if gone(h.term.View(), to, d.CatalogVersion) {
		delivered(nil)
		return
	}
	resolution := &wire.TxnResolution{Id: d.Id, Commit: true, TimeUs: d.TimeUs}
	req := &wire.Request{CatalogVersion: d.CatalogVersion, Op: &wire.Request_TxnResolution{TxnResolution: resolution}}
	h.term.Call(to, req, timeout, func(reply *wire.Reply) {
		if reply.Error == nil {
			delivered(reply.GetTxnVote().CloneVT())
			return
		}
		if !failed {
			h.undelivered++
		}
		h.term.After(callPause, func() { h.deliverTo(to, d, timeout, true, done) })
	})
}

func (h *Home) forgetSoon(t *wire.TxnID) {
	if h.delivered = append(h.delivered, t); h.forgetting {
		return
	}
	h.forgetting = true
	h.term.After(forgetAfter, func() {
		if h.forgetting = false; len(h.delivered) > 0 {
			h.local.store.Forget(h.delivered)
			h.delivered = nil
		}
	})
}
