package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/router"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// As the real client does, a query's first try has a follower attest to its leader (dispatch/attest.go). The request for
// that may be far slower than the query, or quicker. An answer under a proviso is recorded only once that has been borne out.

const attestationPatience = 30 * time.Millisecond

type inquiry struct {
	// latest is the shard's latest term as the try was sent.
	latest api.Term
	// over says that the attestation has come, or been given up.
	over        bool
	attestation *api.Attestation
	held        *wire.Reply
}

// inquire leaves some queries to the leader's round, as a client does that has no link to a follower.
func (k *call) inquire(t *try) {
	c, truth := k.client, k.client.truths[k.Shard]
	followers := slices.DeleteFunc(slices.Clone(c.view.Shard(k.Shard).GetMembers()), func(m *api.Member) bool { return m.Node == t.Node })
	if t.request.GetQuery() == nil || t.Via != 0 || len(k.tries) > 0 || len(followers) == 0 || truth == nil || c.audit || c.neverInquires || !c.alwaysInquires && c.chance(25) {
		return
	}
	follower := oneOf(c.schedule, followers...)
	t.inquiry, t.request.Attester = &inquiry{latest: truth.term}, follower.Replica
	p := c.processOf(follower.Node)
	if p == nil || c.cutFrom(follower.Node) {
		return
	}
	latency := c.latency
	if c.timeout == 0 {
		latency = c.clientLatency
	}
	c.after(latency(), func() {
		p.do(func() {
			attestation := p.host.Attest(&api.AttestRequest{Replica: follower.Replica, Leader: t.Node})
			c.after(latency(), func() { k.attested(t, attestation) })
		})
	})
}

func (k *call) attested(t *try, attestation *api.Attestation) {
	if q := t.inquiry; !q.over {
		q.over, q.attestation = true, attestation
		k.weigh(t)
	}
}

// receive takes a shard's reply.
func (k *call) receive(t *try, reply *wire.Reply) {
	if reply.Proviso == nil {
		k.answer(t, reply)
		return
	}
	t.inquiry.held = reply
	k.weigh(t)
	k.client.after(attestationPatience, func() { k.attested(t, nil) })
}

// weigh holds every accepted proviso to the latest term, whether or not the answer would have differed.
func (k *call) weigh(t *try) {
	switch c, q := k.client, t.inquiry; {
	case q.held == nil || !q.over:
	case q.held.Proviso.HoldsBy(q.attestation):
		if q.latest > q.held.Proviso.Term {
			c.fail("a deposed leader's proviso held: node %d at shard %d in term %d, after term %d began", t.Node, k.Shard, q.held.Proviso.Term, q.latest)
		}
		c.stats.Attested++
		k.answer(t, q.held)
	case k.awaits(t):
		c.route(func(r *router.Router) { r.Repeat(&k.Call, t.Try, c.now) })
	}
}

// invalidation is a change that its source has committed and hidden.
type invalidation struct {
	source api.ShardID
	lsn    api.LSN
	at     time.Duration
}

// checkNothingInDoubt is called as a page goes out under a proviso, which says only who led as the call began. A leader that was
// elected since then may have got its lease before a hidden change, and trust the old entry. That is too rare to find, so no
// such page may come from a leader that shows a hidden change, unless a barrier has passed that began after it.
func (w *watched) checkNothingInDoubt() {
	w.truth.invalidations = slices.DeleteFunc(w.truth.invalidations, func(change invalidation) bool {
		return w.process.truths[change.source].hidden[change.lsn] == nil
	})
	leader := w.leader.(interface {
		Shows(source api.ShardID, lsn api.LSN) bool
	})
	for _, change := range w.truth.invalidations {
		if change.at > w.ledAt && leader.Shows(change.source, change.lsn) {
			w.process.fail("shard %d sent a page under a proviso while it showed change %d of shard %d, which was hidden since its last barrier", w.id, change.lsn, change.source)
		}
	}
}

// UnderProviso counts as a page's barrier if nothing is in doubt. A lookup sees only what is logged, so nothing ever is.
func (t watchedTerm) UnderProviso(req *shard.Request, answer func()) bool {
	return t.Term.UnderProviso(req, func() {
		if def := t.process.definitionOf(t.id); def != nil && !def.Unique && !t.truth.partial {
			t.checkNothingInDoubt()
		}
		t.barrierAt = t.process.now
		answer()
	})
}
