package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A rolling restart must not stop a node that some shard needs for its majority. The probes of package frontend ask the
// catalog which nodes those are, since only it hears of every shard.

// marginLasts bounds the work that any number of probes can cause.
const marginLasts = 250 * time.Millisecond

// margin is the last answer to that question.
type margin struct {
	needed []api.NodeID
	until  time.Duration
}

func (l *leader) neededNodes(r *shard.Request) {
	l.await(r, l.roll.called, func() {
		if now := l.term.Now(); now >= l.margin.until {
			l.margin = margin{NeededNodes(l.roll.heard.status(l.machine.view, true)), now + marginLasts}
		}
		answer(r, &wire.CatalogReply{Needed: l.margin.needed})
	})
}

// NeededNodes returns the nodes without which some shard might have no healthy majority, in order.
func NeededNodes(status *api.StatusReply) []api.NodeID {
	detours, needed := map[api.NodeID][]api.NodeID{}, map[api.NodeID]bool{}
	for _, n := range status.GetNodes() {
		detours[n.Node.GetId()] = n.Detours
	}
	for _, s := range status.GetShards() {
		members, broken := s.Shard.GetMembers(), brokenLinks(s.Shard, detours)
		for _, m := range members {
			// Each broken link between two of the others may cost the shard one of them.
			others := slices.DeleteFunc(slices.Clone(broken), func(ends [2]api.NodeID) bool { return slices.Contains(ends[:], m.Node) })
			if surplus(s) < 1+len(others) {
				needed[m.Node] = true
			}
		}
		if len(broken) == 0 || surplus(s) >= len(broken) {
			continue
		}
		// Its majority may rest on a detour, and nobody reports which node carries that.
		for node := range detours {
			if !slices.ContainsFunc(members, func(m *api.Member) bool { return m.Node == node }) {
				needed[node] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(needed))
}

// Margins counts how many more nodes each shard of a status can spare.
type Margins struct {
	needed  []api.NodeID
	shards  map[api.NodeID][]api.ShardID
	surplus map[api.ShardID]int
}

// NewMargins begins with no node taken.
func NewMargins(status *api.StatusReply) *Margins {
	m := &Margins{NeededNodes(status), map[api.NodeID][]api.ShardID{}, map[api.ShardID]int{}}
	for _, s := range status.Shards {
		m.surplus[s.Shard.Id] = surplus(s)
		for _, member := range s.Shard.Members {
			m.shards[member.Node] = append(m.shards[member.Node], s.Shard.Id)
		}
	}
	return m
}

// Take reports whether a node can be stopped together with those that were taken before.
func (m *Margins) Take(node api.NodeID) bool {
	if slices.Contains(m.needed, node) || slices.ContainsFunc(m.shards[node], func(s api.ShardID) bool { return m.surplus[s] < 1 }) {
		return false
	}
	for _, s := range m.shards[node] {
		m.surplus[s]--
	}
	return true
}

// surplus returns how many healthy replicas a shard has beyond its majority.
func surplus(s *api.ShardStatus) int {
	voters := len(s.Shard.GetMembers()) - len(s.Shard.GetJoining())
	for _, m := range s.Shard.GetMembers() {
		if m.GivenUp {
			voters--
		}
	}
	// A joiner counts as healthy from its promotion on, a moment before the catalog hears of that.
	return min(int(s.HealthyReplicas), voters) - (voters/2 + 1)
}

// brokenLinks returns the pairs of a shard's nodes of which one reaches the other only by way of a third.
func brokenLinks(s *api.Shard, detours map[api.NodeID][]api.NodeID) (broken [][2]api.NodeID) {
	for i, a := range s.GetMembers() {
		for _, b := range s.Members[:i] {
			if slices.Contains(detours[a.Node], b.Node) || slices.Contains(detours[b.Node], a.Node) {
				broken = append(broken, [2]api.NodeID{a.Node, b.Node})
			}
		}
	}
	return broken
}
