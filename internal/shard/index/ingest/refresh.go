package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A refresh is a fetch that expects no changes. It renews a source's subscription, its lease and the proof of
// being current with it. The sources are divided into spans, and a span's refreshes go in one call to its
// aggregator (base/aggregate). A source that this fails to refresh is asked directly, so nothing depends on an aggregator.

const (
	// Each source is refreshed this often. Changes do not wait for that, as they are pushed, but the reported lag does.
	refreshInterval = 500 * time.Millisecond
	// While there is a backlog, the sources hear of it this often.
	announceInterval = 100 * time.Millisecond
	// An aggregator that takes longer is passed by, well in time to renew the leases.
	aggregatorTimeout = 400 * time.Millisecond
	// In a cluster that is short of time all aggregators are late, and a call for each pair would keep it so. So a
	// source whose direct answer was slow too is left to its aggregator for a while. Its subscription outlasts that.
	slowRefresh, sparedFor = 150 * time.Millisecond, 2 * refreshInterval
	// An answer may overtake the pushes that it follows on from, which wait for company on their link. It waits this long for them.
	overtakenFor = 3 * shard.TickInterval

	defaultSpanSources = 128

	// An index with more pairs of shards than this is large. Its sources may be quiet (quiet.go), and it never passes
	// by an aggregator or a source that is merely late, since a call for each pair would bring the cluster down.
	manyPairs = 20_000
	// It waits so long for an aggregator, and then turns to the span's last source for a while.
	largeTimeout, deputyTime = 900 * time.Millisecond, time.Minute
	// In each interval it refreshes so many quiet sources in full, in turn, so that they hear of its checkpoints.
	quietRefreshes = 64
)

// span is some consecutive sources. The first is their aggregator.
type span struct {
	sources []*source
	shards  []api.ShardID // theirs
	first   int           // the position of the first
	// direct says that there are too few pairs of shards for an aggregator to save many calls.
	direct     bool
	refreshing bool
	refreshAt  time.Duration
	questions  []asked // of the last call to the aggregator
	// Until deputyUntil its last source is its aggregator.
	deputyUntil time.Duration
	// replaced says that a cutover has divided the sources anew.
	replaced bool

	// members and isQuiet have a place for each source. So many are quiet, and proven holds for all of those.
	isQuiet []bool
	members []member
	quiet   int
	proven  proven
	// turn is the next member to be refreshed in full even if it is quiet.
	turn int
}

// early is the answer to a refresh, which has come before a push that it follows on from.
type early struct {
	asked
	feed  *wire.Feed
	until time.Duration
}

// divide makes spans of about equal size. After a cutover they keep their times if they can, or every index
// shard would refresh every source at once. A source that passes to a neighbouring span waits one interval more at most.
func (in *Ingester) divide() {
	size, shards := in.options.SpanSources, len(in.state.Index.Ranges)
	if size == 0 {
		size = defaultSpanSources
	}
	count := (len(in.sources) + size - 1) / size
	old := in.spans
	in.spans = nil
	for i := range count {
		from, to := i*len(in.sources)/count, (i+1)*len(in.sources)/count
		sp := &span{sources: in.sources[from:to], first: from, proven: nothingProven}
		sp.members, sp.isQuiet = make([]member, to-from), make([]bool, to-from)
		sp.direct = in.options.SpanSources == 0 && len(sp.sources)*shards < 2*(len(sp.sources)+shards)
		for _, s := range sp.sources {
			sp.shards = append(sp.shards, s.shard)
		}
		if len(old) == count {
			sp.refreshAt = old[i].refreshAt
		}
		in.spans = append(in.spans, sp)
	}
	for _, sp := range old {
		sp.replaced = true
	}
}

// large reports whether the index has many pairs of shards.
func (in *Ingester) large() bool {
	pairs := len(in.sources) * len(in.state.Index.Ranges)
	return pairs > cmp.Or(in.options.ManyPairs, manyPairs)
}

// tickRefreshes sends those that are due. Each span has its own phase of the wall clock, at which all
// index shards refresh it, so that one round at the aggregator serves them all. A wrong clock only causes more rounds.
func (in *Ingester) tickRefreshes(now time.Duration) {
	// The end of a backlog is news too, or one hiccup would hold writes back until the next refresh.
	backlog := in.queue.backlog > announceInterval
	announce := (backlog || in.announced) && now-in.announcedAt >= announceInterval
	if announce {
		in.announcedAt = now
		in.announced = backlog || slices.ContainsFunc(in.spans, func(sp *span) bool { return sp.refreshing })
	}
	for i, sp := range in.spans {
		if now < sp.refreshAt && !announce {
			continue
		}
		phase := time.Duration(i) * refreshInterval / time.Duration(len(in.spans))
		past := time.Duration((uint64(in.term.Wall().UnixNano()) + uint64(phase)) % uint64(refreshInterval))
		sp.refreshAt = now + refreshInterval - past
		if !sp.refreshing {
			sp.refreshing = true
			in.term.AwaitClocks(func() { in.refreshSpan(sp) })
		}
	}
}

func (in *Ingester) refreshSpan(sp *span) {
	sp.refreshing = false
	if sp.replaced {
		return
	}
	all, now, large := &wire.Refreshes{}, freshness.Start(in.term), !sp.direct && in.large()
	mayBeQuiet := large && in.mayBeQuiet(now)
	if mayBeQuiet {
		in.stirInTurn(sp)
	} else {
		sp.stirAll()
	}
	var fetches wire.Pieces
	var fetch wire.Fetch
	questions := sp.questions[:0]
	for i, s := range sp.sources {
		if sp.isQuiet[i] {
			continue
		}
		if sp.members[i].epoch = 0; sp.direct || !s.inStep || s.seal != nil {
			in.refresh(s)
			continue
		}
		questions = append(questions, in.ask(s, &fetch, now))
		fetch.WantsSummaries = mayBeQuiet
		all.Shards = append(all.Shards, s.shard)
		fetches.Add(&fetch)
	}
	if len(questions)+sp.quiet == 0 {
		return
	}

	aggregator, timeout := sp.shards[0], aggregatorTimeout
	if large {
		all.Summarized, timeout = sp.shards, largeTimeout
	}
	if now.Monotonic < sp.deputyUntil {
		aggregator = sp.shards[len(sp.shards)-1]
	}
	in.fetchesSent++
	round := asked{number: in.fetchesSent, sent: now, catalog: in.catalogVersion()}
	all.Fetches, sp.questions, sp.refreshing = fetches.All, questions, true
	call := &wire.Request{Op: &wire.Request_Aggregate{Aggregate: all}}
	in.term.Call(aggregator, call, timeout, func(reply *wire.Reply) {
		if sp.refreshing = false; large && reply.Error != nil {
			sp.changeAggregator(in.term.Now())
		} else {
			in.spanRefreshed(sp, round, reply.GetRefreshes())
		}
	})
}

// stirInTurn stirs a span's share of the quiet sources whose turn it is.
func (in *Ingester) stirInTurn(sp *span) {
	for range max(min(quietRefreshes/len(in.spans), len(sp.sources)/4), 1) {
		s := sp.sources[sp.turn]
		sp.turn = (sp.turn + 1) % len(sp.sources)
		s.stir()
		in.saveIfDue(s)
	}
}

// changeAggregator has the round made again at once, through the other of the two.
func (sp *span) changeAggregator(now time.Duration) {
	if sp.refreshAt = now; now < sp.deputyUntil {
		sp.deputyUntil = 0
	} else {
		sp.deputyUntil = now + deputyTime
	}
}

// spanRefreshed takes an aggregator's answer, which is nil if it has given none.
func (in *Ingester) spanRefreshed(sp *span, round asked, reply *wire.RefreshesReply) {
	feeds, summaries := reply.GetFeeds(), reply.GetSummaries()
	summarized := summaries != nil && !sp.replaced
	if summarized {
		in.takeSummaries(sp, round, summaries)
	}
	var feed wire.Feed
	var resolved wire.Attempt
	for i, a := range sp.questions {
		switch s := a.source; {
		case i < len(feeds) && len(feeds[i]) > 0:
			resolved, feed = wire.Attempt{}, wire.Feed{Resolved: &resolved}
			wire.MustReread(&feed, feeds[i])
			if in.refreshed(a, &feed); summarized {
				in.quietIfSettled(sp, s, &feed)
			}
		case summaries != nil && summaries.At(slices.Index(sp.sources, s)).Epoch == 0: // It is late, or down.
		case in.term.Now() >= s.sparedUntil:
			in.refresh(s)
		}
	}
}

// refresh asks one source directly.
func (in *Ingester) refresh(s *source) {
	if !s.fetching && !s.refreshing {
		in.send(s, &wire.Fetch{}, &s.refreshing)
	}
}

// refreshed keeps nothing of the feed itself.
func (in *Ingester) refreshed(a asked, feed *wire.Feed) {
	if s := a.source; feed.After > s.received && s.early == nil {
		s.early = &early{a, feed.CloneVT(), in.term.Now() + overtakenFor}
	} else {
		in.answered(a, feed)
	}
}

// takeEarly takes an early answer once it follows on, or has waited in vain and so shows a gap.
func (in *Ingester) takeEarly(s *source, now time.Duration) {
	if e := s.early; e != nil && (e.feed.After <= s.received || now >= e.until) {
		s.early = nil
		in.answered(e.asked, e.feed)
	}
}
