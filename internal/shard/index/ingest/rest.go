package ingest

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

// Refreshes keep a shard ready for a query at any moment, and each costs its source a barrier. So a shard that nobody
// reads, of a table that nobody writes, rests: it stops refreshing, and lets its leases run out. A source that logs
// a change wakes it (base/wake.go), and so does any other request, a full disk, or a new version of its table.
//
// To the promises a rest is like any time in which refreshes do not get through: the lag grows, and no row is trusted.
// A shard that wakes therefore fetches from all its sources at once, and holds its pages until they have answered.

const (
	// A shard rests once it has not been used for this long.
	firstPatience = 10 * time.Second
	// Each time that a query finds it resting, it waits longer before the next rest. So however
	// seldom a shard is read, few of its queries wait for its sources.
	patienceGrowth = 4
	maxPatience    = 10 * time.Minute
	// Pages are held for at most this long, since a source may be down. One that answers sooner is healthy, and a page
	// that did not wait for it would show the whole rest as lag.
	wakeWait = HealthyLag
)

type rest struct {
	resting bool
	// The shard was last used at usedAt. Its table had this version then.
	usedAt, patience time.Duration
	tableVersion     uint64
	// lag is what it was as the rest began.
	lag         freshness.Lag
	wakingUntil time.Duration
}

func (r *rest) isDue(now time.Duration) bool { return now-r.usedAt >= r.patience }

// Resting reports whether the shard needs no ticks until it is used.
func (in *Ingester) Resting() bool { return in.rest.resting }

// Use must be called for every request. It says whether that is a client's.
func (in *Ingester) Use(forClient bool) {
	r := &in.rest
	r.usedAt = in.queue.tickedAt // That is near enough, and saves reading the clock.
	if !r.resting {
		return
	}
	now := in.term.Now()
	r.resting, r.usedAt, r.wakingUntil = false, now, now+wakeWait
	if forClient {
		r.patience = min(patienceGrowth*r.patience, maxPatience)
	}
	in.startedAt, in.queue.movedAt = now, now // So it asks for leases, as a new leader does.

	// All the shards of a large index may be waking at once, so they go through the aggregators. An answer that came
	// during the rest may have left some sources quiet, in epochs that have ended since.
	if in.large() {
		for _, sp := range in.spans {
			sp.stirAll()
			sp.refreshAt = now
		}
		in.tickRefreshes(now)
		return
	}
	for _, s := range in.sources {
		s.inStep = false // A push may have been lost, and to find that out would take another round trip.
		in.fetch(s)
	}
}

// Waking reports whether the shard has just rested, and some source has yet to answer.
func (in *Ingester) Waking() bool {
	r := &in.rest
	if r.wakingUntil != 0 && (in.term.Now() >= r.wakingUntil || in.Lag() < freshness.Lag(HealthyLag/2)) {
		r.wakingUntil = 0
	}
	return r.wakingUntil != 0
}

// ReportedLag is the lag that an operator is shown. The time of a rest does not count, since no page would show it.
func (in *Ingester) ReportedLag() freshness.Lag {
	if in.Resting() || in.Waking() {
		return in.rest.lag
	}
	return in.Lag()
}

// Wake has the shard fetch from a source that has asked for that.
func (in *Ingester) Wake(source int) { in.refresh(in.sources[source]) }

// tickRest begins or ends a rest.
func (in *Ingester) tickRest(now time.Duration) {
	r, view := &in.rest, in.term.View()
	tableVersion := view.Table(in.state.Table.Id).GetVersion()
	if tableVersion != r.tableVersion || in.advanced || in.hasDuties() {
		r.tableVersion, in.advanced = tableVersion, false
		in.Use(false)
	}
	if r.resting || !r.isDue(now) {
		return
	}
	in.stirAll()
	if slices.ContainsFunc(in.sources, (*source).unsettled) {
		in.saveAt = now // The sources cannot trim their logs until they have heard of the last checkpoints.
	} else if lag := in.Lag(); lag < freshness.Lag(HealthyLag) {
		shortcut.Took(shortcut.Rest)
		r.resting, r.lag = true, lag
	}
}

// hasDuties reports whether anything waits for the sources' next answers, or must be told to them.
func (in *Ingester) hasDuties() bool {
	s, view := in.state, in.term.View()
	building := s.Refusal(view) != nil || s.Listed(view).GetReplaces() != 0
	unconfirmed := s.Unique() && (s.Unconfirmed(in.term) || s.Suspicions() > 0)
	return building || unconfirmed || in.fullDisk != nil || len(in.queue.batches)+in.marks.Count()+s.Claims() > 0 ||
		len(in.cutovers.waiting)+len(in.cutovers.former) > 0
}

func (s *source) unsettled() bool {
	return !s.inStep || s.seal != nil || s.told != s.received || len(s.waiters)+len(s.catchUps) > 0
}
