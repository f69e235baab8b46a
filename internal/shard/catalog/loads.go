package catalog

import (
	"math"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/catalog/placement"
)

// Leaders are placed by load, but never by the reports themselves, which differ every time. The catalog records
// each shard's load, and placement goes by the record. So its moves end, noise moves nothing, and neither does a
// quiet night or a new leader of the catalog. The record is renewed only when it has been far out for a while.

const (
	weighInterval = time.Second
	// The record is far out if it misjudges a node's part of all load by this much of the mean node's.
	misjudgedBy = 0.2
	// So many comparisons take two minutes. A placement that suits a short import is far worse for what follows than an even one.
	misjudgedTimes = 120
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
	switch {
	case !ok:
	case !l.misjudged(loads):
		l.misjudgements = 0
	case l.misjudgements+l.stride() < misjudgedTimes:
		l.misjudgements += l.stride()
	default:
		l.misjudgements = 0
		l.term.Log().Info("the load has shifted; placing leaders by the new one")
		for _, s := range l.ahead.Shards() {
			if s.Load != loads[s.Id] {
				e.shard(s.Id).Load = loads[s.Id]
			}
		}
	}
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

// misjudged compares parts of the whole, so that more or less of the same traffic changes nothing.
// Until loads are first recorded, all shards count alike.
func (l *leader) misjudged(loads map[api.ShardID]uint32) bool {
	type sums struct{ reported, recorded, shards float64 }
	var all sums
	nodes := map[api.NodeID]sums{}
	for _, s := range l.ahead.Shards() {
		if load, ok := loads[s.Id]; ok {
			add := func(to sums) sums {
				return sums{to.reported + float64(load), to.recorded + float64(s.Load), to.shards + 1}
			}
			all, nodes[s.PreferredLeader] = add(all), add(nodes[s.PreferredLeader])
		}
	}
	for _, n := range nodes {
		part := n.shards / all.shards
		if all.recorded > 0 {
			part = n.recorded / all.recorded
		}
		if math.Abs(n.reported-part*all.reported) > max(misjudgedBy*all.reported/float64(len(nodes)), leastMisjudged) {
			return true
		}
	}
	return false
}

// size is how many lanes a node can keep busy, given a GiB for each. It is 0 if the node does not say.
func (h Heard) size() int {
	const gib = 1 << 30
	return min(h.Lanes, max((h.MemoryBytes+gib/2)/gib, 1), placement.MaxSize)
}
