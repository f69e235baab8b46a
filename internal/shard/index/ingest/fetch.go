package ingest

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A fetch asks a source for its changes, subscribes to those that follow, and asks for a lease.
// It also tells the source of this shard's checkpoint, backlog and spreads.

const (
	// Each source is fetched from this often. Changes do not wait for that, as they are pushed, but the reported lag does.
	refreshInterval = 500 * time.Millisecond
	// Until a source is scanned nobody needs its lag or lease, so its subscription need only be kept from lapsing.
	scanningRefresh = 3 * refreshInterval
	// While there is a backlog, the sources hear of it this often.
	announceInterval = 100 * time.Millisecond
	fetchTimeout     = 2 * time.Second
	// A fetch that did not help is repeated no sooner than this.
	refetchPause = 20 * time.Millisecond
	// If it failed, or its answer had to be dropped, the pause is this long.
	failurePause = 100 * time.Millisecond
)

// Announce tells every source of this shard's spreads.
func (in *Ingester) Announce() {
	for _, s := range in.sources {
		in.fetch(s)
	}
}

// refresh renews a source's subscription, its lease and the proof of being current with it.
//
// Each proxy group of nodes has its own phase of the wall clock, at which all index shards refresh the
// sources that the group leads. So their fetches share frames and ReadIndex rounds, and no index shard
// sends hundreds at once. A wrong clock only spoils that sharing.
func (in *Ingester) refresh(s *source) {
	group := topology.ProxyGroup(in.term.View().Shard(s.shard).GetPreferredLeader())
	phase := time.Duration(group) * refreshInterval * 382 / 1000 // The golden ratio spaces any number of groups evenly.
	past := time.Duration((uint64(in.term.Wall().UnixNano()) + uint64(phase)) % uint64(refreshInterval))
	s.refreshAt = in.term.Now() + refreshInterval - past
	if !in.state.Scanned(s.position) {
		s.refreshAt += scanningRefresh - refreshInterval
	}
	if !s.fetching && !s.refreshing {
		in.send(s, &wire.Fetch{Routine: s.inStep}, &s.refreshing)
	}
}

// fetchIfNeeded fetches if anything cannot wait for the next refresh.
func (in *Ingester) fetchIfNeeded(s *source) {
	behind := !s.inStep && in.queue.hasRoom()
	forToken := len(s.waiters) > 0 && s.waiters[len(s.waiters)-1].lsn > s.received && !s.fetchingForToken
	needed := behind || forToken || len(s.catchUps) > 0
	if !needed || in.term.Now() < s.pausedUntil {
		return
	}
	if behind || len(s.catchUps) > 0 && s.queued == 0 {
		in.fetch(s)
	}
	if forToken {
		// It asks for the lowest LSN that has not arrived, so that a forged token holds up no other.
		at, _ := slices.BinarySearchFunc(s.waiters, s.received+1, compareLSN)
		in.send(s, &wire.Fetch{Needed: s.waiters[at].lsn}, &s.fetchingForToken)
	}
}

func (in *Ingester) fetch(s *source) {
	if !s.fetching {
		in.send(s, &wire.Fetch{}, &s.fetching)
	}
}

// send fills in what all fetches say, and sends one. The flag is set until its answer has come.
func (in *Ingester) send(s *source, fetch *wire.Fetch, underWay *bool) {
	fetch.Build = in.state.Index.Build
	fetch.Term = in.term.Number()
	fetch.Checkpoint = in.state.Checkpoint(s.position)
	fetch.Received = s.received
	fetch.Timeline = s.timeline
	fetch.ChunksReadAt = in.state.ChunksAhead(s.position)
	fetch.InStep = s.inStep
	fetch.WantsLease = in.wantsLease(s)
	fetch.BacklogMs = uint32(in.queue.backlog.Milliseconds())
	fetch.Spreads = in.state.Spreads()
	fetch.FullDisk = in.term.FullDisk()

	*underWay = true
	in.fetchesSent++
	number, sent := in.fetchesSent, freshness.Now(in.term)
	latestTerm := in.state.LatestTerm(s.position)
	in.term.Call(s.shard, &wire.Request{Op: &wire.Request_Fetch{Fetch: fetch}}, fetchTimeout, func(reply *wire.Reply) {
		*underWay = false
		feed := reply.GetFeed()
		if feed == nil {
			s.pausedUntil = in.term.Now() + refetchPause + failurePause
			return
		}
		// Either side may have been restored from older backups than the other. A source that has only gone
		// back to an earlier term has all its changes, but its claims would be refused as already decided.
		if feed.Diverged || feed.Current && feed.Resolved.GetTerm() < latestTerm {
			in.askForRebuild(s, "the index has changes that its table has lost")
			return
		}
		if feed.Scanned && !in.state.Scanned(s.position) {
			in.askForRebuild(s, "the index has lost the end of its table's scan")
			return
		}
		var fetched *fetchTime
		if feed.Current {
			s.refuteWaits(feed.Through, number)
			fetched = &fetchTime{sent: sent, lease: feed.Lease}
		} else if feed.Through < fetch.Needed && !feed.More {
			s.pausedUntil = in.term.Now() + refetchPause
		}
		if !reply.Follower && feed.After <= s.received {
			s.inStep = true
		}
		in.receive(s, feed, fetched)
	})
}
