package base

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Index shards pull, but a fetch is also a subscription: until the next one, the
// leader pushes each change as it commits. So a change costs one message and no
// wait, and an idle pair a few bytes in each refresh (package aggregate). The index shard
// sees any gap, and stays in charge of its checkpoint and its pace.

const (
	// A subscription ends this long after its fetch, or once wire.SubscriptionBytes have been pushed.
	subscriptionTime = 2 * time.Second
	// An index shard that has asked for the present may be waiting for a claim to be decided, and one that has
	// asked for a token's write may soon have to ask for the next. For so long its pushes are prompt.
	promptFor = 50 * time.Millisecond
)

// feed is what the leader knows of one index shard.
type feed struct {
	shard        api.ShardID
	build        api.BuildID
	subscriber   shard.Address // zero if there is none
	fetchedAt    time.Duration
	logEnd       uint64  // the bytes ever logged, as of that time
	sent         api.LSN // the subscriber has been sent all up to this LSN, and all since that concerns it is gathered
	lastChange   api.LSN // the last one that has a mutation for it
	knownFrom    api.LSN // lastChange is known only of the changes after this
	promptUntil  time.Duration
	invalidating api.LSN // the last change whose push was also its invalidation
	pushed       int     // bytes, since the last fetch
	checkpoint   api.LSN
	backlog      time.Duration // stays 0 until its index is ready, and promises a lag
	// graceUsed is the time for which its backlog has passed slowAfter, less that for which it has not, up to backlogNotedAt.
	graceUsed, backlogNotedAt time.Duration
	heardAt                   time.Duration // when it last fetched
	behindSince               time.Duration // when an answer first left it more to fetch, or 0
	unlogged                  unlogged
	fullDisk                  *wire.FullDisk
	fullUntil                 time.Duration
	// spreads has, by value, the widths that this leader's changes have told it of.
	spreads map[string]uint32
	// heardWidths stands for the spreads that it last told of, so that it need not repeat them.
	heardWidths uint32
	// epoch is the last that it has joined, and listedIn the one that has it among its changed feeds. Either may be nil.
	epoch, listedIn *summaryEpoch
	lease
	gathering
	hiddenEntries
}

// fetchForToken lets a follower serve a token holder. It holds only committed changes,
// so what it has is right, if perhaps not all.
func (m *machine) fetchForToken(req *shard.Request, fetch *wire.Fetch) bool {
	b := m.build(fetch.GetBuild())
	if b == nil || fetch.Needed == 0 || fetch.Needed > m.state.Lsn || !m.hasAllOf(fetch) {
		return false
	}
	feed := m.feed(b, req.From.Shard, fetch.Received, usualBytesRead)
	m.nameTimeline(feed)
	if slices.ContainsFunc(feed.Mutations, (*wire.Mutation).GetHidden) {
		feed.Revealed = m.state.Revealed
	}
	req.Reply(&wire.Reply{Follower: true, Result: &wire.Reply_Feed{Feed: feed}})
	return true
}

// feeder answers the fetches of index shards, and keeps what the leader knows of each of them.
type feeder struct {
	leader *leader
	feeds  map[api.ShardID]*feed // by index shard
}

func (fd *feeder) fetch(req *shard.Request, fetch *wire.Fetch) {
	l := fd.leader
	if b := l.build(fetch.Build); b != nil {
		fd.hear(b, req.From.Shard, fetch)
		if fetch.Needed != 0 || b.Definition.Unique {
			fd.feedOf(b, req.From.Shard).promptUntil = l.term.Now() + promptFor
		}
	}
	if fetch.Needed != 0 && fetch.Needed <= l.state.Lsn && l.hasAllOf(fetch) {
		fd.answerFetch(req, fetch, false)
		return
	}
	l.term.Barrier(req, func() { fd.answerFetch(req, fetch, true) })
}

// hear takes in what a fetch tells of its index shard. None of it needs a barrier.
func (fd *feeder) hear(b *build, from api.ShardID, fetch *wire.Fetch) {
	l := fd.leader
	f := fd.feedOf(b, from)
	if len(fetch.Spreads) > 0 {
		l.spreader.hearSpreads(b, fetch.Spreads)
		f.heardWidths = wire.SumOfWidths(fetch.Spreads)
	}
	l.fullDisks.hear(f, fetch.FullDisk)
	if fetch.Checkpoint > f.checkpoint {
		f.checkpoint = fetch.Checkpoint
		f.unlogged.logged(f.checkpoint, l.term.Now())
	}
	if b.State == api.Index_READY {
		f.noteBacklog(time.Duration(fetch.BacklogMs)*time.Millisecond, l.term.Now())
	}
	f.heardAt, f.readRate = l.term.Now(), fetch.ReadRate
}

func (fd *feeder) answerFetch(req *shard.Request, fetch *wire.Fetch, afterBarrier bool) {
	l := fd.leader
	switch b := l.build(fetch.Build); {
	case b == nil:
		req.Fail(api.Errorf(api.Error_INDEX_NOT_READY, "shard %d does not keep build %d", l.id, fetch.Build))
	case req.Answered():
	case l.inLimbo():
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "shard %d is in the middle of a cutover", l.id))
	case !l.hasAllOf(fetch):
		invariant.Check(afterBarrier, "only a leader that has passed a barrier says that a change is lost")
		req.Reply(&wire.Reply{Result: &wire.Reply_Feed{Feed: &wire.Feed{Diverged: true}}})
	case afterBarrier && !l.txns.Quiet() && l.delaysFetch(req, fetch):
	default:
		f := fd.feedOf(b, req.From.Shard)
		moved := f.subscriber != req.From
		feed := fd.subscribe(b, req.From, fetch, afterBarrier, &wire.Feed{})
		feed.Resolved = feed.Resolved.CloneVT()
		if fetch.WantsQuietFor && feed.Through == l.state.Lsn {
			feed.QuietFor = fd.quietFor(b)
		}
		req.Reply(&wire.Reply{Result: &wire.Reply_Feed{Feed: feed}})
		if r := l.reconciling; r != nil && len(feed.Eras) > 0 {
			r.asking[f.shard] = false // It is about to log the era, so it is worth asking again without a pause.
		}
		if moved {
			l.invalidator.callForUnacknowledged(func(u unacknowledged) bool { return u.invalidation.feed == f })
		}
		if f.unlogged.queued { // Any sooner, and the answer would repeat what was pushed.
			l.throttle.giveTurns()
		}
	}
}

// quietFor returns wire.Feed's field of that name, as of the last change.
func (fd *feeder) quietFor(b *build) []uint64 {
	counts := make([]uint64, len(b.Ranges))
	for i, r := range b.Ranges {
		if f := fd.feeds[r.Shard]; f != nil {
			counts[i] = uint64(fd.leader.state.Lsn - max(f.lastChange, f.knownFrom))
		}
	}
	return counts
}

// answerRefreshes takes an aggregator's fetches, after a barrier. It answers those that only renew a subscription.
func (fd *feeder) answerRefreshes(req *shard.Request, all *wire.Refreshes) {
	l := fd.leader
	if !l.txns.Quiet() && l.delaysRefreshes(req, all) {
		return
	}
	var feeds wire.Pieces
	var fetch wire.Fetch
	now, summarizes := l.term.Now(), len(all.Summarized) > 0
	mayJoin := summarizes && l.summarizer.mayHaveEpoch(now)
	for i, encoded := range all.Fetches {
		fetch = wire.Fetch{}
		wire.MustReread(&fetch, encoded)
		from, b := shard.Address{Node: all.Nodes[i], Shard: all.Shards[i]}, l.build(fetch.Build)
		if b != nil {
			l.pusher.sendGathered(fd.feedOf(b, from.Shard)) // That may end the subscription.
		}
		if b == nil || l.inLimbo() || !fetch.InStep || fd.feedOf(b, from.Shard).subscriber != from ||
			!l.hasAllOf(&fetch) ||
			l.txns.Unsettled(from.Shard) {
			feeds.Add((*wire.Feed)(nil))
			continue
		}
		fd.hear(b, from.Shard, &fetch)
		feed := fd.subscribe(b, from, &fetch, true, &l.pusher.outgoing.feed)
		if mayJoin && fetch.WantsSummaries && feed.Current && (feed.Lease || b.Definition.CheckOnRead) {
			feed.Epoch = l.summarizer.join(fd.feedOf(b, from.Shard), now)
		}
		feeds.Add(feed)
	}
	reply := &wire.RefreshesReply{Feeds: feeds.All}
	if summarizes {
		reply.Summaries = l.summarizer.summarize(now)
	}
	req.Reply(&wire.Reply{Result: &wire.Reply_Refreshes{Refreshes: reply}})
}

// subscribe returns the answer to a fetch, and has later changes pushed if that leaves none out.
// An answer that only renews a subscription is made in the given memory, and has the watermark itself and no copy.
func (fd *feeder) subscribe(
	b *build, from shard.Address, fetch *wire.Fetch, afterBarrier bool, renewal *wire.Feed,
) *wire.Feed {
	l := fd.leader
	f, now := fd.feedOf(b, from.Shard), l.term.Now()
	l.pusher.sendGathered(f)
	f.decideOnGathering(fetch, now-f.fetchedAt)
	var reply *wire.Feed
	if fetch.InStep && f.subscriber == from {
		// The next push still follows on from the last, for it may overtake this reply.
		reply = renewal
		*reply = wire.Feed{After: f.sent, Through: l.state.Lsn, Resolved: l.watermarkFor(f.shard)}
	} else {
		// Twice what has been logged since the last fetch, or a shard that is behind might never catch up.
		limit := min(max(2*(l.state.LogEnd-f.logEnd), usualBytesRead), maxBytesRead)
		if len(f.unlogged.entries) > 0 { // Writers are held back for it.
			limit = maxBytesRead
		}
		reply = l.feed(b, from.Shard, fetch.Received, int(limit))
		f.sent = reply.Through
	}
	l.nameTimeline(reply)
	l.invalidator.listHidden(f, reply)
	reply.HeardWidths = f.heardWidths
	reply.Scanned = b.State == api.Index_READY || b.scan.Done && len(b.scan.Unindexable) == 0
	f.subscriber = shard.Address{}
	f.fetchedAt = now
	f.logEnd = l.state.LogEnd
	if !reply.More {
		f.behindSince = 0
	} else if f.behindSince == 0 {
		f.behindSince = now
	}
	switch {
	case reply.More || reply.Trimmed:
	case l.sealed: // Its children may have committed anything since, so it proves and promises nothing.
		reply.Seal = topology.ParentIn(l.table, l.id)
	default:
		f.subscriber = from
		f.pushed = 0
		afterBarrier = afterBarrier && !l.txns.Unsettled(from.Shard)
		if afterBarrier {
			reply.Current, reply.Leader = true, l.timeline
		}
		if afterBarrier && fetch.WantsLease {
			reply.Lease = l.lessor.grant(b, f, fetch.Leader, now)
		}
		if !fetch.WantsLease && b.usesMarks() && now >= f.grantsUntil() {
			l.lessor.endExtensions(f) // It is falling behind, and its marks would only pile up.
		}
	}
	return reply
}

func (fd *feeder) feedOf(b *build, to api.ShardID) *feed {
	l := fd.leader
	f := fd.feeds[to]
	if f == nil {
		f = &feed{shard: to, build: b.Build, logEnd: l.state.LogEnd, knownFrom: l.state.Lsn, lease: lease{markUntil: l.electedAt + leaseWait, end: &l.lessor.end}}
		fd.feeds[to] = f
	}
	return f
}

// watermarkFor returns the resolved watermark that an index shard is told. It is valid until the next command is applied.
func (m *machine) watermarkFor(index api.ShardID) *wire.Attempt {
	return m.ledger.Watermark(index, m.state.Resolved)
}

func (fd *feeder) forgetRemovedBuilds() {
	l := fd.leader
	maps.DeleteFunc(fd.feeds, func(_ api.ShardID, f *feed) bool {
		removed := l.build(f.build) == nil
		if removed {
			f.unlogged.forget()
		}
		return removed
	})
	maps.DeleteFunc(l.spreader.widths, func(id api.BuildID, _ map[string]uint32) bool { return l.build(id) == nil })
}

// feedTo returns the feed of an index shard, or nil if its build is gone.
func (fd *feeder) feedTo(id api.ShardID) *feed {
	for _, b := range fd.leader.builds {
		if topology.Has(b.Ranges, id) {
			return fd.feedOf(b, id)
		}
	}
	return nil
}
