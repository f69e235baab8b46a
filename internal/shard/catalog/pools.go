package catalog

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// An index shard serves many times the requests of a base shard, and talks to all of its table's. So a large cluster is
// better off with a few large machines for its indexes, which are started as index nodes (journal/index-nodes.md).

// A pool is some kinds of shard and the nodes that are to hold them. Each pool is placed by itself.
type pool struct {
	kinds []api.Shard_Kind
	nodes map[api.NodeID]bool
}

// pools returns the one pool of a cluster without index nodes, or else two. If the nodes of one
// sort cannot keep a shard as safe as all could, their shards may go anywhere.
func pools(view *topology.View) []pool {
	all := view.Nodes()
	if !slices.ContainsFunc(all, (*api.Node).GetIndexNode) {
		return []pool{newPool(all, api.Shard_CATALOG, api.Shard_BASE, api.Shard_INDEX)}
	}
	replicas := view.MostReplicas()
	choose := func(indexNodes bool) []*api.Node {
		some := slices.DeleteFunc(slices.Clone(all), func(n *api.Node) bool { return n.IndexNode != indexNodes })
		nodes, zones := room(some)
		if _, allZones := room(all); nodes < replicas || zones < min(allZones, replicas) {
			return all
		}
		return some
	}
	return []pool{newPool(choose(false), api.Shard_CATALOG, api.Shard_BASE), newPool(choose(true), api.Shard_INDEX)}
}

func newPool(nodes []*api.Node, kinds ...api.Shard_Kind) pool {
	p := pool{kinds: kinds, nodes: make(map[api.NodeID]bool, len(nodes))}
	for _, n := range nodes {
		p.nodes[n.Id] = true
	}
	return p
}

// room counts the nodes that can take replicas, and their zones.
func room(nodes []*api.Node) (count, zones int) {
	seen := map[string]bool{}
	for _, n := range nodes {
		if n.State == api.Node_ACTIVE && !n.GivenUp {
			count, seen[n.Zone] = count+1, true
		}
	}
	return count, len(seen)
}

func (p pool) holds(kind api.Shard_Kind) bool { return slices.Contains(p.kinds, kind) }

func poolOf(view *topology.View, kind api.Shard_Kind) pool {
	all := pools(view)
	return all[slices.IndexFunc(all, func(p pool) bool { return p.holds(kind) })]
}
