package catalog

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/catalog/placement"
)

// Leaders are placed by load, but never by the reports themselves, which differ every time. The catalog records
// each shard's load, and placement goes by the record. So its moves end, noise moves nothing, and neither does a
// quiet night or a new leader of the catalog. The record is renewed only when it has been far out for a while.

const (
	weighInterval = time.Second
	// The record is far out if it misjudges a lane's part of all load by this much of the mean lane's.
	misjudgedBy = 0.2
	// So many comparisons take two minutes. A placement that suits a short import is far worse for what follows than an even one.
	misjudgedTimes = 120
	// An import loads the shards of each table alike. Thus so few comparisons are enough if the record misjudges how the
	// load is shared within tables and indexes, as when a key has become hot. They outlast two of a leader's counts.
	misjudgedSkewTimes = 9
	// In overload the reports follow whichever lane refuses, and more hand-overs would only add to the trouble.
	recordStandsFor = misjudgedTimes * weighInterval
	// leastMisjudged is in requests and commands a second, and is about a hundredth of what a core can do.
	leastMisjudged = 200
)

// recordLoads renews the record if it must.
func (l *leader) recordLoads(e *edit) {
	now := l.term.Now()
	if now-l.weighedAt < weighInterval*time.Duration(l.stride()) {
		return
	}
	l.weighedAt = now
	loads, ok := l.reportedLoads()
	if !ok || l.leadersAreDisplaced() {
		return
	}
	count := func(times int, wholeOf func(*api.Shard) uint64) int {
		if l.misjudged(loads, wholeOf) {
			return times + l.stride()
		}
		return 0
	}
	m := &l.misjudgements
	m.any, m.skew = count(m.any, func(*api.Shard) uint64 { return 0 }), count(m.skew, groupOf)
	if m.any < misjudgedTimes && m.skew < misjudgedSkewTimes || now < l.recordStandsUntil {
		return
	}
	m.any, m.skew, l.recordStandsUntil = 0, 0, now+recordStandsFor
	l.term.Log().Info("the load has shifted; placing leaders by the new one")
	for _, s := range l.ahead.Shards() {
		if s.Load != loads[s.Id] {
			e.shard(s.Id).Load = loads[s.Id]
		}
	}
}

// leadersAreDisplaced reports whether some node that should lead cannot. Placement supposes that each does, so it
// would only add its moves to those of the fault. Package leadership alone moves leaders meanwhile.
func (l *leader) leadersAreDisplaced() bool {
	return slices.ContainsFunc(l.ahead.Nodes(), func(n *api.Node) bool {
		return n.State == api.Node_ACTIVE && (!l.roll.heard.up(n.Id) || l.roll.heard[n.Id].Sick)
	})
}

// reportedLoads leaves out the catalog's own. It fails while some leader is too new to know.
func (l *leader) reportedLoads() (loads map[api.ShardID]uint32, ok bool) {
	loads = map[api.ShardID]uint32{}
	for _, s := range l.ahead.Shards() {
		switch _, report := l.roll.heard.leader(s); {
		case report == nil || s.Kind == api.Shard_CATALOG:
		case report.Load == nil:
			return nil, false
		default:
			loads[s.Id] = *report.Load
		}
	}
	return loads, true
}

// misjudged compares each shard's part of some whole, so that more or less of the same traffic changes nothing.
// Until a whole's loads are first recorded, all its shards count alike.
func (l *leader) misjudged(loads map[api.ShardID]uint32, wholeOf func(*api.Shard) uint64) bool {
	type sums struct{ reported, recorded, shards float64 }
	wholes, all := map[uint64]sums{}, 0.0
	for _, s := range l.ahead.Shards() {
		if load, ok := loads[s.Id]; ok {
			w := wholes[wholeOf(s)]
			wholes[wholeOf(s)] = sums{w.reported + float64(load), w.recorded + float64(s.Load), w.shards + 1}
			all += float64(load)
		}
	}
	type lane struct {
		node   api.NodeID
		number int
	}
	errors := map[lane]float64{}
	for _, s := range l.ahead.Shards() {
		if load, ok := loads[s.Id]; ok {
			w := wholes[wholeOf(s)]
			part := 1 / w.shards
			if w.recorded > 0 {
				part = float64(s.Load) / w.recorded
			}
			lanes := max(l.roll.heard[s.PreferredLeader].Lanes, 1)
			errors[lane{s.PreferredLeader, api.LaneOf(s.Id, lanes)}] += float64(load) - part*w.reported
		}
	}
	for _, by := range errors {
		if math.Abs(by) > max(misjudgedBy*all/float64(len(errors)), leastMisjudged) {
			return true
		}
	}
	return false
}

// groupOf is the same for the shards of one table, or of one index.
func groupOf(s *api.Shard) uint64 { return uint64(s.Table)<<32 | uint64(s.Build) }

// size is how many lanes a node can keep busy, given a GiB for each. It is 0 if the node does not say.
func (h Heard) size() int {
	const gib = 1 << 30
	return min(h.Lanes, max((h.MemoryBytes+gib/2)/gib, 1), placement.MaxSize)
}
