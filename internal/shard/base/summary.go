package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// In a large table, most pairs of a source and an index shard have no change between two refreshes, and answering each
// would take more time than the writes do. So a source makes one summary for all index shards that have joined its
// present epoch. It renews their leases and subscriptions, and lists those for which there have lately been changes.
// An index shard joins by a refresh in full that is granted a lease. index/ingest/quiet.go is the other side.
//
// A lease may be renewed unasked because this shard has marked for its holder without a break since that refresh.
// Whatever might break that, or needs an answer of its own, ends the epoch for all: a mark that fails, a new
// definition, timeline or era, or so long without a summary that the leases have run out.
// model/summaries.pml checks this, and journal/indexes/summaries.md has the measurements.

const (
	// A summary lists the changes of at least this long, so that an index shard may miss one or two.
	summaryReach = 1200 * time.Millisecond
	// Quiet pairs seldom tell of their checkpoints. So there are no summaries while the change log has more than
	// this part of its bound.
	crowdedLogPart = 32
	// A log of this size is never crowded, however small its bound.
	uncrowdedLogBytes = 1 << 10
)

// summaryEpoch is an unbroken series of summaries. Its feeds keep it after its end, since their leases outlast that.
type summaryEpoch struct {
	id           uint64
	tableVersion uint64
	renewedAt    time.Duration
	// past has the shard's LSN at the epoch's start and at its summaries, as far back as the next summary reaches.
	past []lsnAt
	// changed has every feed of the epoch that has had a change since the first of those.
	changed []*feed
}

type lsnAt struct {
	lsn api.LSN
	at  time.Duration
}

// summarizedAt returns when a summary last stood for one of the index shard's refreshes, or 0.
func (f *feed) summarizedAt() time.Duration {
	if f.epoch == nil {
		return 0
	}
	return f.epoch.renewedAt
}

// grantsUntil returns when every lease of an index shard will have run out, but for extensions.
func (f *feed) grantsUntil() time.Duration {
	if f.epoch == nil {
		return f.markUntil
	}
	return max(f.markUntil, f.epoch.renewedAt+leaseWait)
}

// noteChange must be called for every change that has a mutation for the index shard, whether or not it is pushed.
func (f *feed) noteChange(lsn api.LSN) {
	if e := f.epoch; e != nil && f.listedIn != e {
		f.listedIn, e.changed = e, append(e.changed, f)
	}
	f.lastChange = lsn
}

// summarizer renews many leases by one answer.
type summarizer struct {
	leader *leader
	epoch  *summaryEpoch // nil unless summaries renew some leases
}

// mayHaveEpoch must be called after the barrier of each round of refreshes. It ends an epoch that cannot go on.
func (sm *summarizer) mayHaveEpoch(now time.Duration) bool {
	l := sm.leader
	crowded := l.logBytes() > max(uint64(l.options.MaxLogBytes)/crowdedLogPart, uncrowdedLogBytes)
	withholdsLease := func(b *build) bool { return b.usesMarks() && !l.lessor.mayLease(b) }
	may := !l.sealed && !l.inLimbo() && !crowded && !slices.ContainsFunc(l.builds, withholdsLease)
	if e := sm.epoch; e != nil {
		span := wire.Feed{After: e.past[0].lsn, Through: l.state.Lsn}
		l.nameTimeline(&span)
		unbroken := now < e.renewedAt+leaseWait
		if !may || !unbroken || e.tableVersion != l.table.Version || span.Timeline != 0 || len(span.Eras) > 0 {
			sm.epoch = nil
		}
	}
	return may
}

// join takes an index shard that is being told that it is current, and has got a lease if it uses any.
func (sm *summarizer) join(f *feed, now time.Duration) (epoch uint64) {
	l := sm.leader
	if sm.epoch == nil {
		sm.epoch = &summaryEpoch{
			id: max(l.term.Rand().Uint64(), wire.NoEpoch+1), tableVersion: l.table.Version,
			renewedAt: now, past: []lsnAt{{l.state.Lsn, now}},
		}
	}
	f.epoch = sm.epoch
	return f.epoch.id
}

// summarize renews the epoch, if there is one.
func (sm *summarizer) summarize(now time.Duration) *wire.Summaries {
	l := sm.leader
	e := sm.epoch
	if e == nil {
		return &wire.Summaries{Words: []uint64{wire.NoEpoch, 0, 0}}
	}
	for len(e.past) > 1 && now-e.past[1].at >= summaryReach {
		e.past = slices.Delete(e.past, 0, 1)
	}
	since := e.past[0].lsn
	e.renewedAt, e.past = now, append(e.past, lsnAt{l.state.Lsn, now})
	summary := &wire.Summaries{Words: []uint64{e.id, uint64(since), uint64(l.state.Lsn)}}
	e.changed = slices.DeleteFunc(e.changed, func(f *feed) bool {
		if f.lastChange <= since {
			f.listedIn = nil
			return true
		}
		summary.AddChange(f.shard, f.lastChange)
		return false
	})
	if !l.txns.Quiet() {
		sm.listUnsettled(summary)
	}
	return summary
}

// listUnsettled keeps a summary from proving anything to the index shards that a prepared branch concerns.
func (sm *summarizer) listUnsettled(summary *wire.Summaries) {
	l := sm.leader
	for _, b := range l.builds {
		for _, r := range b.Ranges {
			if l.txns.Unsettled(r.Shard) {
				summary.AddChange(r.Shard, l.state.Lsn+1)
			}
		}
	}
}
