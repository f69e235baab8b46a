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

// preferInvalidation puts an attempt's mark after its commit, if it may be, unless it is to be a standing one.
func (l *leader) preferInvalidation(w *write) {
	if len(w.leaves) != 1 || l.sharesMark(w, w.leaves[0].feed) {
		return
	}
	leave := w.leaves[0].mutation
	showsElsewhere := func(m *wire.Mutation) bool { return m.Shard != leave.Shard && !l.showsNothingYet(m.Shard) }
	if !slices.ContainsFunc(w.commit.Mutations, showsElsewhere) {
		leave.Invalidates = true
		w.invalidation, w.leaves = w.leaves[0], w.leaves[:0]
	}
}

// showsNothingYet reports whether an index shard is of a shadow that is being built, and will get no clients without a lease.
// A unique one could show a change by refusing a claim. A new index answers as soon as it is ready, whatever is hidden then.
func (l *leader) showsNothingYet(id api.ShardID) bool {
	return slices.ContainsFunc(l.builds, func(b *build) bool {
		return b.Replaces != 0 && b.State == api.Index_BUILDING && !b.Definition.Unique && !b.Definition.CheckOnRead && topology.Has(b.Ranges, id)
	})
}

// mayLeaseShadow reports whether every change from before the present definition has been revealed.
func (l *leader) mayLeaseShadow() bool { return l.revealed() >= l.definedAt }

// hide takes a change that has been applied, and keeps it from being seen until its invalidation has ended.
func (l *leader) hide(h *hidden) {
	lsn := h.invalidation.mutation.Version
	l.locks.Hide(h.guard, lsn)
	if h.invalidation.feed.invalidating == lsn {
		l.unacknowledged = append(l.unacknowledged, unacknowledged{h, lsn, l.term.Now()})
		return
	}
	l.invalidate(h)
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
func (l *leader) acknowledged(change *wire.Position) {
	at := slices.IndexFunc(l.unacknowledged, func(u unacknowledged) bool { return u.lsn == change.Lsn })
	if at >= 0 && change.Timeline == l.timeline {
		h := l.unacknowledged[at].hidden
		l.unacknowledged = slices.Delete(l.unacknowledged, at, at+1)
		l.invalidated(h)
	}
}

func (l *leader) callForOverdue(now time.Duration) {
	l.callForUnacknowledged(func(u unacknowledged) bool { return now-u.pushedAt >= acknowledgeWithin })
}

func (l *leader) callForUnacknowledged(due func(unacknowledged) bool) {
	var calls []*hidden
	l.unacknowledged = slices.DeleteFunc(l.unacknowledged, func(u unacknowledged) bool {
		if due(u) {
			calls = append(calls, u.hidden)
		}
		return due(u)
	})
	for _, h := range calls {
		l.invalidate(h)
	}
}

// invalidate needs to know nothing of the index shard's terms. The acknowledgement follows a barrier,
// so any later leader there was elected after the commit, and its first lease comes with the change.
func (l *leader) invalidate(h *hidden) {
	e, f := h.invalidation.mutation, h.invalidation.feed
	if l.term.Now() >= f.marksUntil() {
		l.reveal(h)
		return
	}
	req := l.intentRequest(e, e.Attempt)
	mark := req.GetIntent()
	mark.Mark, mark.Committed, mark.Timeline = true, e.Version, l.timelineOf(e.Version)
	// An inherited change has its own leader's term. An index shard takes two leaders of one term for a restore.
	mark.Leader = mark.Timeline
	l.callWithMark(f, req, func(reply *wire.Reply) {
		if reply.Error != nil {
			l.term.After(markRetry, func() { l.invalidate(h) })
			return
		}
		l.invalidated(h)
	})
}

func (l *leader) invalidated(h *hidden) {
	failpoint.Hit("mark-placed")
	l.resumeGranting(h.invalidation.feed)
	l.reveal(h)
}

func (l *leader) reveal(h *hidden) {
	l.lastRevealed, l.revealedAt = max(l.lastRevealed, h.invalidation.mutation.Version), l.term.Now()
	l.revealElsewhere(h.elsewhere)
	l.locks.Reveal(h.guard)
	h.revealed()
	l.parent.releasePulls()
}

// revealed returns the LSN up to which no change is hidden.
func (l *leader) revealed() api.LSN {
	if oldest := l.locks.OldestHidden(); oldest != 0 {
		return oldest - 1
	}
	return l.state.Lsn
}

// idleAfter is how long the news that a change is revealed waits for a commit to carry it.
const idleAfter = time.Second

// logRevealed keeps the next leader of an idle shard from hiding its last changes again.
func (l *leader) logRevealed(now time.Duration) {
	if l.lastRevealed > l.state.Revealed && l.lastRevealed <= l.revealed() && now >= l.revealedAt+idleAfter {
		l.lastRevealed = 0
		l.propose(&wire.BaseCommand{Revealed: l.revealed()}, func(any) {})
	}
}

// hideInherited hides again the changes that an earlier leader may not have got round to revealing.
// They are all in the change log, which is never trimmed beyond a hidden one.
func (l *leader) hideInherited() {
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
		primary := l.feedTo(e.Shard)
		if primary == nil { // The leases of a build that is gone were waited out.
			continue
		}
		g := &locks.Guard{Key: e.Key[e.RecordAt:]}
		h := &hidden{guard: g, invalidation: leaving{e, primary}, revealed: func() { l.locks.Release(g) }}
		for _, other := range elsewhere[e.Version] {
			if f := l.feedTo(other.Shard); f != nil {
				h.elsewhere = append(h.elsewhere, hideAt(f, other))
			}
		}
		l.locks.Restore(g)
		l.hide(h)
	}
}

// feedTo returns the feed of an index shard, or nil if its build is gone.
func (l *leader) feedTo(id api.ShardID) *feed {
	for _, b := range l.builds {
		if topology.Has(b.Ranges, id) {
			return l.feedOf(b, id)
		}
	}
	return nil
}
