package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A mark that comes before its commit sends every page that meets it to this shard, until the change has arrived.
// So a write that changes only one index shard commits first, and sends its mark with its change: an
// invalidation. The change has then nearly always removed the entry already, and no page sees a mark.
//
// Until that is acknowledged, or the lease has run out, the index shard may still trust the old entry. So the change is
// hidden: it keeps its key's latch, and no answer that shows it is sent. It takes effect, for all who can tell, when that
// index shard first has it. A write that changes several can do this for only one of them (primary.go).
//
// A shadow that is being built does not count. It gets no clients until it has a lease from this shard, and
// no lease until the changes that were hidden meanwhile have been revealed (see mayLeaseShadow).
//
// model/invalidate.pml checks this, and journal/indexes/invalidation.md compares it with marking first.

// hidden is a committed change whose invalidation is under way.
type hidden struct {
	// guard holds the latch of the change's key.
	guard        *locks.Guard
	invalidation leaving
	// elsewhere has its mutations at other index shards, which must not show it yet.
	elsewhere []leaving
	// revealed is called once the change may be seen. Nothing here may be used after that.
	revealed func()
}

// invalidator hides the changes that commit before their marks, and reveals each once that is safe.
type invalidator struct {
	leader *leader
	// unacknowledged is in order of LSN. Each of its changes holds a latch.
	unacknowledged []unacknowledged
	// lastRevealed is the latest change that was hidden and no longer is, until the log says so.
	lastRevealed api.LSN
	revealedAt   time.Duration
}

// preferInvalidation puts an attempt's mark after its commit, if it may be, unless it is to be a standing one.
func (iv *invalidator) preferInvalidation(w *write) {
	if len(w.leaves) != 1 || iv.leader.standing.sharesMark(w, w.leaves[0].feed) {
		return
	}
	leave := w.leaves[0].mutation
	showsElsewhere := func(m *wire.Mutation) bool { return m.Shard != leave.Shard && !iv.showsNothingYet(m.Shard) }
	if !slices.ContainsFunc(w.commit.Mutations, showsElsewhere) {
		leave.Invalidates = true
		w.invalidation, w.leaves = w.leaves[0], w.leaves[:0]
	}
}

// showsNothingYet reports whether an index shard is of a shadow that is being built, and will get no clients without a lease.
// A unique one could show a change by refusing a claim. A new index answers as soon as it is ready, whatever is hidden then.
func (iv *invalidator) showsNothingYet(id api.ShardID) bool {
	return slices.ContainsFunc(iv.leader.builds, func(b *build) bool {
		return b.Replaces != 0 && b.State == api.Index_BUILDING && !b.Definition.Unique && !b.Definition.CheckOnRead && topology.Has(b.Ranges, id)
	})
}

// mayLeaseShadow reports whether every change from before the present definition has been revealed.
func (iv *invalidator) mayLeaseShadow() bool {
	return iv.revealed() >= iv.leader.definedAt
}

// hide takes a change that has been applied, and keeps it from being seen until its invalidation has ended.
func (iv *invalidator) hide(h *hidden) {
	l := iv.leader
	lsn := h.invalidation.mutation.Version
	l.locks.Hide(h.guard, lsn)
	if h.invalidation.feed.invalidating == lsn {
		iv.unacknowledged = append(iv.unacknowledged, unacknowledged{h, lsn, l.term.Now()})
		return
	}
	iv.invalidate(h)
}

// As a rule the push of a change is also its invalidation, and the index shard tells when it has that. Either message
// may be lost, or go to a replica that no longer leads. So a change that is still hidden at the first tick
// after this time is invalidated by a call, which finds the leader.
const acknowledgeWithin = 25 * time.Millisecond

// unacknowledged is a hidden change for which only its push has been sent.
type unacknowledged struct {
	*hidden
	lsn      api.LSN
	pushedAt time.Duration
}

// acknowledged takes an index shard's answer to a push. One that was meant for an
// earlier leader on this node may name a change that has been lost, and whose LSN another has now.
func (iv *invalidator) acknowledged(change *wire.Position) {
	at := slices.IndexFunc(iv.unacknowledged, func(u unacknowledged) bool { return u.lsn == change.Lsn })
	if at >= 0 && change.Timeline == iv.leader.timeline {
		h := iv.unacknowledged[at].hidden
		iv.unacknowledged = slices.Delete(iv.unacknowledged, at, at+1)
		iv.invalidated(h)
	}
}

func (iv *invalidator) callForOverdue(now time.Duration) {
	iv.callForUnacknowledged(func(u unacknowledged) bool { return now-u.pushedAt >= acknowledgeWithin })
}

func (iv *invalidator) callForUnacknowledged(due func(unacknowledged) bool) {
	var calls []*hidden
	iv.unacknowledged = slices.DeleteFunc(iv.unacknowledged, func(u unacknowledged) bool {
		if due(u) {
			calls = append(calls, u.hidden)
		}
		return due(u)
	})
	for _, h := range calls {
		iv.invalidate(h)
	}
}

// invalidate needs to know nothing of the index shard's terms. The acknowledgement follows a barrier,
// so any later leader there was elected after the commit, and its first lease comes with the change.
func (iv *invalidator) invalidate(h *hidden) {
	l := iv.leader
	e, f := h.invalidation.mutation, h.invalidation.feed
	if l.term.Now() >= f.marksUntil() {
		iv.reveal(h)
		return
	}
	req := l.intentRequest(e, e.Attempt)
	mark := req.GetIntent()
	mark.Mark, mark.Committed, mark.Timeline = true, e.Version, l.timelineOf(e.Version)
	// An inherited change has its own leader's term. An index shard takes two leaders of one term for a restore.
	mark.Leader = mark.Timeline
	l.lessor.callWithMark(f, req, func(reply *wire.Reply) {
		if reply.Error != nil {
			l.term.After(markRetry, func() { iv.invalidate(h) })
			return
		}
		iv.invalidated(h)
	})
}

func (iv *invalidator) invalidated(h *hidden) {
	failpoint.Hit("mark-placed")
	iv.leader.lessor.resumeGranting(h.invalidation.feed)
	iv.reveal(h)
}

func (iv *invalidator) reveal(h *hidden) {
	l := iv.leader
	iv.lastRevealed, iv.revealedAt = max(iv.lastRevealed, h.invalidation.mutation.Version), l.term.Now()
	iv.revealElsewhere(h.elsewhere)
	l.locks.Reveal(h.guard)
	h.revealed()
	l.parent.releasePulls()
}

// revealed returns the LSN up to which no change is hidden.
func (iv *invalidator) revealed() api.LSN {
	l := iv.leader
	if oldest := l.locks.OldestHidden(); oldest != 0 {
		return oldest - 1
	}
	return l.state.Lsn
}

// idleAfter is how long the news that a change is revealed waits for a commit to carry it.
const idleAfter = time.Second

// logRevealed keeps the next leader of an idle shard from hiding its last changes again.
func (iv *invalidator) logRevealed(now time.Duration) {
	l := iv.leader
	if iv.lastRevealed > l.state.Revealed && iv.lastRevealed <= iv.revealed() && now >= iv.revealedAt+idleAfter {
		iv.lastRevealed = 0
		l.propose(&wire.BaseCommand{Revealed: iv.revealed()}, func(any) {})
	}
}

// hideInherited hides again the changes that an earlier leader may not have got round to revealing.
// They are all in the change log, which is never trimmed beyond a hidden one.
func (iv *invalidator) hideInherited() {
	l := iv.leader
	var inherited []*wire.Mutation
	elsewhere := map[api.LSN][]*wire.Mutation{}
	l.scanChanges(max(l.state.Revealed, l.state.Trimmed), func(e *wire.Mutation) {
		if e.Invalidates {
			inherited = append(inherited, e.CloneVT())
		} else if e.Hidden {
			elsewhere[e.Version] = append(elsewhere[e.Version], e.CloneVT())
		}
	})
	for _, e := range inherited {
		primary := l.feeder.feedTo(e.Shard)
		if primary == nil { // The leases of a build that is gone were waited out.
			continue
		}
		g := &locks.Guard{Key: e.Key[e.RecordAt:]}
		h := &hidden{guard: g, invalidation: leaving{e, primary}, revealed: func() { l.locks.Release(g) }}
		for _, other := range elsewhere[e.Version] {
			if f := l.feeder.feedTo(other.Shard); f != nil {
				h.elsewhere = append(h.elsewhere, hideAt(f, other))
			}
		}
		l.locks.Restore(g)
		iv.hide(h)
	}
}
