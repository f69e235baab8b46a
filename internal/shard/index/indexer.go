package index

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// Each source is fetched from this often. Changes do not wait for it, as they
	// are pushed, but reported lag does.
	refreshInterval = 500 * time.Millisecond
	// Until a source is scanned nobody asks for lag or leases, and its subscription need only not lapse.
	scanningRefresh = 3 * refreshInterval
	// While there is a backlog, the sources hear of it this often.
	urgentInterval = 100 * time.Millisecond
	fetchTimeout   = 2 * time.Second
	// A fetch that did not help is repeated no sooner than this.
	refetchPause = 20 * time.Millisecond
	// A checkpoint that moved with no mutation here is logged this often.
	saveInterval = 5 * time.Second
)

// indexer is the leader's side of keeping up with the sources.
type indexer struct {
	*leader
	feeds []*source
	marks intents
	intake
	startedAt, announcedAt, saveAt time.Duration
	// all is oldest's answer, unless something has been proved since.
	all    currency
	proved bool
	// fetches counts those sent.
	fetches uint64
}

// source is what the leader knows of one base shard.
//
// Invariant: the logged checkpoint <= proposed <= received, and no change in
// (proposed, received] has a mutation here.
type source struct {
	position int
	shard    uint32
	proposed uint64
	received uint64
	// reached is the checkpoint as queries see it: the entries reflect all up to here.
	reached uint64
	queued  int // feeds in the intake that are not yet shown
	inStep  bool
	// behindSince is when the source last said that it has more; 0 if it has not.
	behindSince time.Duration

	fetching, refreshing, fetchingForToken bool
	refreshAt, pausedUntil                 time.Duration
	currency

	waiters  []waiter  // by LSN
	catchUps []catchUp // by time
}

func newIndexer(l *leader) *indexer {
	x := &indexer{leader: l, startedAt: l.term.Now(), all: unproved, marks: newIntents(len(l.table.Ranges), false)}
	for i, r := range l.table.Ranges {
		at := l.state.Checkpoints[i]
		x.feeds = append(x.feeds, &source{position: i, shard: r.Shard, proposed: at, received: at, reached: at, currency: unproved})
	}
	return x
}

func (x *indexer) tick() {
	now := x.term.Now()
	x.tickIntake(now)
	if x.state.Lost {
		return
	}
	urgent := x.backlog > urgentInterval && now-x.announcedAt >= urgentInterval
	if urgent {
		x.announcedAt = now
	}
	save := now >= x.saveAt
	if save {
		x.saveAt = now + saveInterval + time.Duration(x.term.Rand().Int64N(int64(saveInterval)))
	}
	for _, s := range x.feeds {
		if len(s.waiters)+len(s.catchUps) > 0 {
			s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool { return w.wait != nil && w.abandoned() })
			s.catchUps = slices.DeleteFunc(s.catchUps, func(c catchUp) bool { return c.abandoned() })
		}
		if s.received > s.proposed && (save || !x.state.Validated && x.state.ScanEnds[s.position] != 0 && !x.covers(s.position)) {
			x.enqueue(s, &wire.Feed{After: s.proposed, Through: s.received}, nil, true)
		}
		x.chase(s)
		if urgent || now >= s.refreshAt {
			x.refresh(s)
		}
	}
}

// announce tells every source of this shard's spreads, by fetching.
func (x *indexer) announce() {
	for _, s := range x.feeds {
		x.fetch(s)
	}
}

// refresh renews a source's subscription, lease and proof of being current.
//
// Each proxy group of nodes has its own phase of the wall clock, at which all index
// shards refresh the sources that it leads. So their fetches share frames and
// confirmations, and no index shard sends hundreds at once. A wrong clock only
// spoils the sharing.
func (x *indexer) refresh(s *source) {
	phase := time.Duration(topology.ProxyGroup(x.term.View().Shard(s.shard).GetPreferredLeader())) * refreshInterval * 382 / 1000
	past := time.Duration((uint64(x.term.Wall().UnixNano()) + uint64(phase)) % uint64(refreshInterval))
	s.refreshAt = x.term.Now() + refreshInterval - past
	if x.state.ScanEnds[s.position] == 0 {
		s.refreshAt += scanningRefresh - refreshInterval
	}
	if !s.fetching && !s.refreshing {
		s.refreshing = true
		x.call(s, &wire.Fetch{Routine: s.inStep}, func() { s.refreshing = false })
	}
}

// chase fetches if anything cannot wait for the next refresh. However many
// wait, a source has at most one fetch of each kind under way.
func (x *indexer) chase(s *source) {
	behind := !s.inStep && x.hasRoom()
	forToken := len(s.waiters) > 0 && s.waiters[len(s.waiters)-1].lsn > s.received && !s.fetchingForToken
	if !behind && len(s.catchUps) == 0 && !forToken || x.term.Now() < s.pausedUntil {
		return
	}
	if behind || len(s.catchUps) > 0 && s.queued == 0 {
		x.fetch(s)
	}
	if forToken {
		// The lowest unmet LSN, so that a token from the future holds up no other.
		at, _ := slices.BinarySearchFunc(s.waiters, s.received+1, compareLSN)
		s.fetchingForToken = true
		x.call(s, &wire.Fetch{Needed: s.waiters[at].lsn}, func() { s.fetchingForToken = false })
	}
}

func (x *indexer) fetch(s *source) {
	if !s.fetching {
		s.fetching = true
		x.call(s, &wire.Fetch{}, func() { s.fetching = false })
	}
}

// call fills in what all fetches say, and sends one.
func (x *indexer) call(s *source, fetch *wire.Fetch, returned func()) {
	fetch.Build, fetch.Checkpoint, fetch.Received, fetch.InStep = x.index.Build, x.state.Checkpoints[s.position], s.received, s.inStep
	fetch.WantsLease, fetch.BacklogMs, fetch.Spreads = x.wantsLease(s), uint32(x.backlog.Milliseconds()), x.state.Spreads
	fetch.Term = x.term.Number()
	fetch.FullDisk = x.term.FullDisk()
	x.fetches++
	sent, number := &stamp{sent: x.now()}, x.fetches
	x.term.Call(s.shard, &wire.Request{Op: &wire.Request_Fetch{Fetch: fetch}}, fetchTimeout, func(reply *wire.Reply) {
		returned()
		feed := reply.GetFeed()
		if feed.GetCurrent() {
			x.refute(s, feed.Through, number)
		} else if feed == nil || feed.Through < fetch.Needed && !feed.More {
			s.pausedUntil = x.term.Now() + refetchPause
		}
		if feed == nil {
			s.pausedUntil += urgentInterval
			return
		}
		if sent.lease = feed.Lease; !feed.Current {
			sent = nil
		}
		if !reply.Follower && feed.After <= s.received {
			s.inStep = true
		}
		x.take(s.position, feed, sent)
	})
}

// take receives a feed, pushed or fetched. Feeds may come twice, late or not at all.
func (x *indexer) take(position int, feed *wire.Feed, proof *stamp) {
	s := x.feeds[position]
	switch {
	case feed.Trimmed:
		s.inStep = false
		if s.received < feed.Through && !x.state.Lost {
			x.term.Log().Warn("the index has fallen off a source's change log", "source", s.shard)
			x.propose(&wire.IndexCommand{Lost: true}, nil)
			s.pausedUntil = x.term.Now() + fetchTimeout
		}
	case feed.After > s.received:
		s.inStep = false
	case x.full() || failpoint.SkipAt("index-feed", x.id):
		s.inStep, s.pausedUntil = false, x.term.Now()+urgentInterval
	default:
		x.noteMore(s, feed.More)
		fresh := feed.Mutations
		for len(fresh) > 0 && fresh[0].Version <= s.received {
			fresh = fresh[1:]
		}
		if failpoint.Skip("index-mutations") {
			fresh = nil // Plants drift.
		}
		s.received = max(s.received, feed.Through)
		x.heat.noteChanges(fresh)
		logged := len(fresh) > 0 || x.intents.anyBelow(position, feed.Resolved)
		x.enqueue(s, &wire.Feed{After: s.proposed, Through: s.received, Mutations: fresh, Resolved: feed.Resolved}, proof, logged)
	}
	x.chase(s)
}
