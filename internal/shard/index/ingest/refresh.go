package ingest

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A refresh is a fetch that expects no changes. It renews a source's subscription, its lease and the proof of
// being current with it. The sources are divided into spans, and a span's refreshes go in one call to its
// aggregator (base/aggregate.go). A source that this fails to refresh is asked directly, so nothing depends on an aggregator.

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
)

// span is some consecutive sources. The first is their aggregator.
type span struct {
	sources []*source
	// direct says that there are too few pairs of shards for an aggregator to save many calls.
	direct     bool
	refreshing bool
	refreshAt  time.Duration
	questions  []asked // of the last call to the aggregator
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
	if len(in.spans) != count {
		in.spans = nil
		for range count {
			in.spans = append(in.spans, &span{})
		}
	}
	for i, sp := range in.spans {
		sp.sources = in.sources[i*len(in.sources)/count : (i+1)*len(in.sources)/count]
		sp.direct = in.options.SpanSources == 0 && len(sp.sources)*shards < 2*(len(sp.sources)+shards)
	}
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
			in.refreshSpan(sp)
		}
	}
}

func (in *Ingester) refreshSpan(sp *span) {
	all, now := &wire.Refreshes{}, freshness.Now(in.term)
	var fetches wire.Pieces
	var fetch wire.Fetch
	questions := sp.questions[:0]
	for _, s := range sp.sources {
		if sp.direct || !s.inStep || s.fence != nil {
			in.refresh(s)
			continue
		}
		questions = append(questions, in.ask(s, &fetch, now))
		all.Shards = append(all.Shards, s.shard)
		fetches.Add(&fetch)
	}
	if len(questions) == 0 {
		return
	}
	all.Fetches, sp.questions, sp.refreshing = fetches.All, questions, true
	in.term.Call(sp.sources[0].shard, &wire.Request{Op: &wire.Request_Aggregate{Aggregate: all}}, aggregatorTimeout, func(reply *wire.Reply) {
		sp.refreshing = false
		feeds := reply.GetRefreshes().GetFeeds()
		var feed wire.Feed
		var resolved wire.Attempt
		for i, a := range questions {
			if i < len(feeds) && len(feeds[i]) > 0 {
				resolved, feed = wire.Attempt{}, wire.Feed{Resolved: &resolved}
				wire.MustReread(&feed, feeds[i])
				in.refreshed(a, &feed)
			} else if in.term.Now() >= a.source.sparedUntil {
				in.refresh(a.source)
			}
		}
	})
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
