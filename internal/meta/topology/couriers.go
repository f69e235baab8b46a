package topology

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// squads is about the square root of the sources that a large index has, which
// makes the fewest frames for an index leader and a courier together.
const squads = 16

// Squad divides the nodes into a few sets, each of which is reached through one courier.
func Squad(node uint32) int { return int(node % squads) }

// Couriers returns a node for each squad, or nil unless over `above` nodes are active.
// They are those that have least else to do. Nodes whose views differ may choose
// differently, which only spoils the sharing of frames.
func (v *View) Couriers(above int) []uint32 {
	nodes := slices.DeleteFunc(v.Nodes(), func(n *api.Node) bool { return n.State != api.Node_ACTIVE })
	if len(nodes) <= above {
		return nil
	}
	work := map[uint32]int{}
	for _, s := range v.shards {
		for _, m := range s.Members {
			switch {
			case s.Kind == api.Shard_CATALOG:
				work[m.Node] += 1 << 20 // Its nodes are to stay light.
			case s.Kind == api.Shard_INDEX && m.Node == s.PreferredLeader:
				work[m.Node] += 16
			case s.Kind == api.Shard_INDEX, m.Node == s.PreferredLeader:
				work[m.Node] += 4
			default:
				work[m.Node]++
			}
		}
	}
	slices.SortStableFunc(nodes, func(a, b *api.Node) int { return work[a.Id] - work[b.Id] })
	couriers := make([]uint32, squads)
	for squad := range couriers {
		couriers[squad] = nodes[squad%len(nodes)].Id
	}
	return couriers
}
