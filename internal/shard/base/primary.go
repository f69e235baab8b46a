package base

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A write that changes several index shards cannot take effect at all of them at one instant. So all but one must pass
// through a time of doubt, in which their pages check the record here. The one that is spared is the write's primary:
// the shard whose entries are read most. It gets an invalidation, as if it were the only one (invalidate.go).
//
//   - The other shards get their marks before the commit, so none trusts an old entry once the primary shows the change.
//   - They must not show the change while it is hidden, for the primary may still trust its old entry. So every feed
//     lists the entries that hidden changes have put or deleted there, and a page that spans one checks its record.
//
// As a rule the lists are empty, because a change is pushed to the other shards only once it is revealed. But no other
// change waits for that, so a primary that is down stops nobody else's feed.
//
// model/primary.pml checks this, and journal/indexes/primary-index-shard.md has the measurements.

const (
	// maxHiddenEntries bounds those lists. A write marks first if it has more entries, or finds a list of this length.
	maxHiddenEntries = 64
	// A new leader lists all that has followed the oldest hidden change. So writes mark first once that is so far back.
	maxHiddenLSNs = 1024
)

// hiddenEntries is what a feed needs for that.
type hiddenEntries struct {
	// readRate is how many of the index shard's rows have lately been read for a hundred mutations.
	readRate uint32
	// hidden has its mutations of the changes that are hidden for another shard's sake, or will be. Those that have yet
	// to be applied have no version. They belong to their writes, which take them out before they end.
	hidden []*wire.Mutation
	// hasHadHidden says that there have been any in this term. Until then no push need speak of them.
	hasHadHidden bool
}

// choosePrimary takes an attempt that is about to place its intents, and puts one of its marks after the commit if it may.
// The writes of a busy key mark first, since they could not follow each other otherwise (pipeline.go).
func (iv *invalidator) choosePrimary(w *write) {
	l := iv.leader
	alone := w.guard.Before() == nil && w.guard.Behind() == nil && w.standing == nil
	if len(w.leaves) == 0 || len(w.commit.Mutations) > maxHiddenEntries || !alone || w.repair != nil || l.options.MarkFirst {
		return
	}
	primary := slices.MaxFunc(w.leaves, func(a, b leaving) int { return cmp.Compare(a.feed.readRate, b.feed.readRate) })
	// A shard that nobody reads has nothing to gain, and one whose marks fail would keep the change hidden for long.
	stalled := l.term.Now() < primary.feed.noGrantUntil || l.state.Lsn-iv.revealed() > maxHiddenLSNs
	if primary.feed.readRate == 0 || stalled || !iv.mayBePrimary(w, primary) {
		return
	}
	failpoint.Hit("primary-chosen")
	primary.mutation.Invalidates = true
	w.invalidation = primary
	w.leaves = slices.DeleteFunc(w.leaves, func(leave leaving) bool { return leave == primary })
	for _, e := range w.commit.Mutations {
		if e.Shard != primary.feed.shard && e.ChangesEntry() {
			e.Hidden = true
			w.elsewhere = append(w.elsewhere, hideAt(l.feeder.feeds[e.Shard], e))
		}
	}
}

// mayBePrimary reports whether one invalidation would do for a leave's shard, and all the others can hide the change.
// A unique index cannot, since it shows a change by the claims that it grants and refuses.
func (iv *invalidator) mayBePrimary(w *write, primary leaving) bool {
	l := iv.leader
	needsSecondMark := func(other leaving) bool { return other != primary && other.feed == primary.feed }
	cannotHide := func(e *wire.Mutation) bool {
		f := l.feeder.feeds[e.Shard]
		return f != primary.feed && (f == nil || l.build(f.build).Definition.Unique || len(f.hidden) >= maxHiddenEntries)
	}
	return !slices.ContainsFunc(w.leaves, needsSecondMark) && !slices.ContainsFunc(w.commit.Mutations, cannotHide)
}

// hideAt puts a mutation on its index shard's list.
func hideAt(f *feed, e *wire.Mutation) leaving {
	f.hidden, f.hasHadHidden = append(f.hidden, e), true
	return leaving{e, f}
}

// unlist takes a change's mutations off their lists.
func unlist(elsewhere []leaving) {
	for _, at := range elsewhere {
		at.feed.hidden = slices.DeleteFunc(at.feed.hidden, func(e *wire.Mutation) bool { return e == at.mutation })
	}
}

// revealElsewhere tells the other shards of a change that is no longer hidden. One that has been sent the change already
// gets a push without it on the list, unless it has no pages to spare a check.
func (iv *invalidator) revealElsewhere(elsewhere []leaving) {
	l := iv.leader
	unlist(elsewhere)
	for i, at := range elsewhere {
		f, now := at.feed, l.term.Now()
		sameFeed := func(other leaving) bool { return other.feed == f }
		if f.subscriber.Node == 0 || len(f.hidden) > maxHiddenEntries || slices.ContainsFunc(elsewhere[:i], sameFeed) {
			continue
		}
		// A shard's deletes come before its puts, so its first mutation tells whether the change ends a mark there.
		prompt := now < f.promptUntil || f.awaitsEndOfMark(at.mutation)
		wasListed := f.sent >= at.mutation.Version
		if prompt || wasListed && f.readRate > 0 || !wasListed && !f.gathers {
			l.pusher.outgoing.feed = wire.Feed{Prompt: prompt}
			l.pusher.send(f, &l.pusher.outgoing.feed, now)
		}
	}
}

// awaitsEndOfMark reports whether pages may be checking a record until a mutation of a write that has marked it arrives.
func (f *feed) awaitsEndOfMark(e *wire.Mutation) bool { return f.readRate > 0 && mayEndMark(e) }

// listHidden makes a feed say which of all the changes so far are hidden. The feed shares no memory with their writes.
func (iv *invalidator) listHidden(f *feed, feed *wire.Feed) {
	l := iv.leader
	feed.Revealed = l.state.Lsn
	for _, e := range f.hidden {
		if e.Version != 0 {
			feed.Hidden = append(feed.Hidden, &wire.Mutation{Key: bytes.Clone(e.Key), RecordAt: e.RecordAt, Version: e.Version})
		}
	}
}
