package topology

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// proxyGroups is about the square root of the sources that a large index has, which
// makes the fewest frames for an index leader and a proxy together.
const proxyGroups = 16

// ProxyGroup divides the nodes into a few sets, each of which is reached through one batching proxy.
func ProxyGroup(node api.NodeID) int { return int(node % proxyGroups) }

// Proxies returns a node for each proxy group, or nil unless over `above` nodes are active.
// They are those that have least else to do. Nodes whose views differ may choose
// differently, which only spoils the sharing of frames.
func (v *View) Proxies(above int) []api.NodeID {
	nodes := slices.DeleteFunc(v.Nodes(), func(n *api.Node) bool { return n.State != api.Node_ACTIVE })
	if len(nodes) <= above {
		return nil
	}
	work := map[api.NodeID]int{}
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
	proxies := make([]api.NodeID, proxyGroups)
	for group := range proxies {
		proxies[group] = nodes[group%len(nodes)].Id
	}
	return proxies
}
