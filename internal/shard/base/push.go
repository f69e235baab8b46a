package base

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// As a rule each change is pushed to its subscribers as soon as it is applied. But a push costs both sides several
// times what a further change in it does. So the changes for an index shard that gets many are gathered until the next
// tick, if nobody waits for them: they end no mark, and that shard has said that its queries bring no tokens.
// A change that cannot wait takes the gathered ones with it. journal/indexes/index-path.md has the measurements.

const (
	// Changes are gathered if the last subscription had at least so many, and at least one in each tick.
	minChangesToGather = 8
	// A push leaves before the tick once it has this size.
	maxGatheredBytes = 2 << 10
)

// gathering is what a feed needs for that.
type gathering struct {
	gathers bool
	changes int // since the last fetch
	// gathered is an encoded wire.Feed with the mutations that have yet to be sent.
	gathered []byte
}

// outgoing is the memory of every push, which Tell copies.
type outgoing struct {
	request   wire.Request
	op        wire.Request_Feed
	feed      wire.Feed
	decoder   wire.FeedDecoder
	mutations []*wire.Mutation
	// gathering lists the feeds that have gathered changes since the last tick.
	gathering []*feed
}

// pusher sends changes to the index shards that have subscribed.
type pusher struct {
	leader   *leader
	outgoing outgoing
}

// push sends the change that was just applied to its subscribers. It keeps nothing of the mutations.
func (ps *pusher) push(mutations []*wire.Mutation, marked bool) {
	l := ps.leader
	if len(mutations) == 0 {
		return
	}
	out, now := &ps.outgoing, l.term.Now()
	bulky := scaleOf(mutations).bulky
	for i, first := range mutations {
		f := l.feeder.feeds[first.Shard]
		if f == nil || f.lastChange == l.state.Lsn {
			continue
		}
		if f.noteChange(l.state.Lsn); f.subscriber.Node == 0 {
			continue
		}
		invariant.Check(f.sent < l.state.Lsn && first.Version == l.state.Lsn,
			"a change is pushed as it is applied, and follows on from the last")
		f.changes++
		feed := &out.feed
		*feed = wire.Feed{Mutations: out.mutations, Prompt: now < f.promptUntil}
		hidden, large := false, bulky
		for _, e := range mutations[i:] {
			if e.Shard == first.Shard {
				hidden, large = hidden || e.Hidden, large || e.Large()
				feed.Prompt = feed.Prompt || large || marked && mayEndMark(e)
				feed.Mutations, feed.Invalidates = append(feed.Mutations, e), feed.Invalidates || e.Invalidates
				carry(e, l.read)
			}
		}
		own := feed.Mutations
		mayWait := f.gathers && !feed.Prompt && !feed.Invalidates || hidden && !large // See revealElsewhere.
		if mayWait && len(f.gathered) < maxGatheredBytes {
			ps.gather(f, feed)
		} else {
			ps.send(f, feed, now)
		}
		clear(own)
		out.mutations = own[:0]
	}
}

// mayEndMark takes a mutation of a write that has marked first.
func mayEndMark(e *wire.Mutation) bool {
	return !e.MarkStands && (e.Op != wire.Mutation_PUT || e.Carries)
}

// gather takes a feed that has nothing but mutations.
func (ps *pusher) gather(f *feed, feed *wire.Feed) {
	shortcut.Took(shortcut.GatheredPush)
	if len(f.gathered) == 0 {
		ps.outgoing.gathering = append(ps.outgoing.gathering, f)
	}
	f.gathered = wire.Append(f.gathered, feed)
}

// send completes a feed that has the latest change, if any, and pushes it with all that has been gathered before that.
func (ps *pusher) send(f *feed, feed *wire.Feed, now time.Duration) {
	l := ps.leader
	out, to := &ps.outgoing, f.subscriber
	if len(f.gathered) > 0 {
		feed.Mutations = append(out.decoder.Decode(f.gathered).Mutations, feed.Mutations...)
		f.gathered = f.gathered[:0] // Its bytes stay as they are until Tell has copied them.
	}
	feed.After, feed.Through, feed.Resolved = f.sent, l.state.Lsn, l.watermarkFor(f.shard)
	feed.Invalidates = feed.Invalidates && now < f.marksUntil()
	if feed.Invalidates {
		feed.Leader, feed.Prompt, f.invalidating = l.timeline, true, l.state.Lsn
	}
	l.nameTimeline(feed)
	if f.hasHadHidden {
		l.invalidator.listHidden(f, feed)
	}
	f.sent = l.state.Lsn
	f.pushed += feed.SizeVT()
	if f.pushed > wire.SubscriptionBytes || now-max(f.fetchedAt, f.summarizedAt()) > subscriptionTime {
		feed.More = true
		f.subscriber = shard.Address{}
	}
	out.request.Op, out.op.Feed = &out.op, feed
	l.term.Tell(to, &out.request)
	clear(feed.Mutations)
}

// sendGathered must be called before an index shard is told that it has been sent everything.
func (ps *pusher) sendGathered(f *feed) {
	if len(f.gathered) > 0 {
		ps.outgoing.feed = wire.Feed{}
		ps.send(f, &ps.outgoing.feed, ps.leader.term.Now())
	}
}

// sendAllGathered is called at each tick.
func (ps *pusher) sendAllGathered() {
	out := &ps.outgoing
	for _, f := range out.gathering {
		ps.sendGathered(f)
	}
	clear(out.gathering)
	out.gathering = out.gathering[:0]
}

// decideOnGathering is called as a subscription that has lasted for some time is renewed, with nothing gathered.
func (g *gathering) decideOnGathering(fetch *wire.Fetch, lasted time.Duration) {
	g.gathers = fetch.Patient && g.changes >= max(minChangesToGather, int(lasted/shard.TickInterval))
	if g.changes = 0; !g.gathers {
		g.gathered = nil
	}
}
