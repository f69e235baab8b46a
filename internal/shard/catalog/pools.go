package catalog

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// An index shard serves many times the requests of a base shard, and talks to all of its table's. So a large cluster is
// better off with a few large machines for its indexes, which are started as index nodes (journal/indexes/index-nodes.md).

// A pool is some kinds of shard and the nodes that are to hold them. Each pool is placed by itself.
type pool struct {
	kinds []api.Shard_Kind
	nodes map[api.NodeID]bool
	// shared says that some of the nodes are in the other pool too.
	shared bool
}

// pools returns the one pool of a cluster without index nodes, or else two. If the nodes of one
// sort cannot keep a shard as safe as all could, their shards may go anywhere.
func pools(view *topology.View) []pool {
	all := view.Nodes()
	if !slices.ContainsFunc(all, (*api.Node).GetIndexNode) {
		return []pool{newPool(all, api.Shard_CATALOG, api.Shard_BASE, api.Shard_INDEX)}
	}
	replicas, everywhere := view.MostReplicas(), usableZones(all)
	choose := func(indexNodes bool) []*api.Node {
		some := slices.DeleteFunc(slices.Clone(all), func(n *api.Node) bool { return n.IndexNode != indexNodes })
		z := usableZones(some)
		if z.nodes() < replicas || len(z) < min(len(everywhere), replicas) || z.crowd(replicas) {
			return all
		}
		return some
	}
	base, index := newPool(choose(false), api.Shard_CATALOG, api.Shard_BASE), newPool(choose(true), api.Shard_INDEX)
	base.shared = len(base.nodes)+len(index.nodes) > len(all)
	index.shared = base.shared
	return []pool{base, index}
}

func newPool(nodes []*api.Node, kinds ...api.Shard_Kind) pool {
	p := pool{kinds: kinds, nodes: make(map[api.NodeID]bool, len(nodes))}
	for _, n := range nodes {
		p.nodes[n.Id] = true
	}
	return p
}

// usableZones counts those of some nodes that can take replicas.
func usableZones(nodes []*api.Node) zones {
	z := zones{}
	for _, n := range nodes {
		if n.State == api.Node_ACTIVE && !n.GivenUp {
			z[n.Zone]++
		}
	}
	return z
}

func (z zones) nodes() (sum int) {
	for _, nodes := range z {
		sum += nodes
	}
	return sum
}

func (p pool) holds(kind api.Shard_Kind) bool { return slices.Contains(p.kinds, kind) }

func poolOf(view *topology.View, kind api.Shard_Kind) pool {
	all := pools(view)
	return all[slices.IndexFunc(all, func(p pool) bool { return p.holds(kind) })]
}
