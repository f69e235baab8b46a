package catalog

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The log may have lost changes that some node or client has acted on: an operator has given replicas up, or two have
// rebooted together, which is also how a restore from backups looks. The catalog then goes on in a new timeline, before it
// confirms anything. A copy from the lost branch is not part of that history (topology.History), so its node is fenced.
//
// While it is in no doubt, the leader logs each new crash vector at once. So reboots that come one at a time begin none.

const (
	// maxTimelines are remembered. A node that has missed more counts as one from another branch.
	maxTimelines = 256
	// A new timeline passes over so many versions, and at least so many ids of each kind, since the lost branch may have used them.
	skipped = 1 << 16
)

// tendTimeline begins a timeline if one is due, and logs the crash vector that it holds for.
func (l *leader) tendTimeline() {
	change := &wire.CatalogChange{Vouched: l.term.CrashVector()}
	switch {
	case shard.Era(l.term.Number()) > shard.Era(l.ahead.Version) || l.term.MayHaveForgotten(l.vouched):
		change.Delta = l.beginTimeline()
		l.confirmsFrom = change.Delta.Version
	case slices.EqualFunc(change.Vouched, l.vouched, (*wire.Incarnation).EqualVT):
		return
	}
	l.vouched = change.Vouched
	l.propose(change, nil)
}

// beginTimeline returns the whole catalog as the first version of a new timeline.
func (l *leader) beginTimeline() *api.Delta {
	whole, era := l.ahead.Whole(), shard.Era(l.term.Number())
	next := &api.Timeline{Id: l.term.Rand().Uint64() | 1, Parent: l.ahead.History().Timeline(), After: whole.Version, First: whole.Version + skipped}
	if before := shard.Era(whole.Version); era > before {
		next.First, next.GivenUp = uint64(shard.FirstTermOfEra(era)), era-before
	}
	whole.Version = next.First
	for i, s := range whole.Shards {
		if s.Id == api.CatalogShard {
			s = s.CloneVT()
			s.Timelines = append(s.Timelines[max(len(s.Timelines)+1-maxTimelines, 0):], next)
			whole.Shards[i] = s
		}
	}
	skipIDs(l.last, l.term.Rand())
	return whole
}

// overtakeLostVersions gives a new version to each placement and table of which a shard has logged a version that the
// catalog has lost. The shard would otherwise take the catalog's for the older, and keep to one that nobody else knows.
func (l *leader) overtakeLostVersions(e *edit) {
	history := l.ahead.History()
	if history.Timeline() == 0 {
		return
	}
	for _, s := range l.ahead.Shards() {
		_, report := l.roll.heard.leader(s)
		if logged := report.GetPlacementAhead(); logged > s.Version && history.Skipped(logged) {
			e.shard(s.Id)
		}
		if logged := report.GetBase().GetTableVersion(); logged > l.ahead.Table(s.Table).GetVersion() && history.Skipped(logged) {
			e.table(s.Table)
		}
	}
}

// skipIDs goes a random way, so that two restores of the same backups do not give out the same ids either.
func skipIDs(last *wire.LastIds, random *rand.Rand) {
	by := skipped + random.Uint32N(skipped)
	last.Node += api.NodeID(by)
	last.Table += api.TableID(by)
	last.Build += api.BuildID(by)
	last.Shard += api.ShardID(by)
	last.Replica += api.ReplicaID(by)
}

// announceTimeline seeks out nodes that were given up in error. They may have gone on with a catalog of
// their own, and then would never call this one. Their agents decide what becomes of them.
func (l *leader) announceTimeline() {
	const interval = time.Second
	history := l.machine.view.History()
	if history.Timeline() == 0 || !l.roll.called() || l.term.Now() < l.announceAt {
		return
	}
	l.announceAt = l.term.Now() + interval
	told := &wire.CatalogRequest{Op: &wire.CatalogRequest_History{History: &wire.History{Timelines: history.Timelines, Version: history.Version}}}
	for _, n := range l.machine.view.Nodes() {
		if !l.roll.heard.up(n.Id) {
			l.term.Tell(shard.Address{Node: n.Id}, &wire.Request{Op: &wire.Request_Catalog{Catalog: told}})
		}
	}
}
