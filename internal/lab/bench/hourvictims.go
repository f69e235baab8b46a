package bench

import (
	"cmp"
	"context"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/record"
)

// topMerchant is the one with most traffic.
const topMerchant = 1

// victims are the nodes that the worst hour harms, by their numbers in the local cluster.
type victims struct{ dead, slow, killed int }

// locations says where the shards are, by the same numbers.
type locations struct {
	nodes int
	// groups has each shard's nodes.
	groups [][]int
	// topLeader leads the top merchant's index shard, or is meant to if nobody does.
	topLeader int
}

func (c *Cluster) locate(ctx context.Context) (locations, error) {
	view, status, err := c.survey(ctx)
	if err != nil {
		return locations{}, err
	}
	nodes, r := c.local.Nodes(), newRoutes(view)
	number := func(id api.NodeID) int {
		return slices.IndexFunc(nodes, func(n local.Node) bool { return n.Name == view.Node(id).GetName() })
	}
	p, top := locations{nodes: len(nodes)}, valueShard(r.listings, r.merchant, record.Int(topMerchant))
	for _, s := range status.Shards {
		var group []int
		for _, m := range s.Shard.Members {
			group = append(group, number(m.Node))
		}
		p.groups = append(p.groups, group)
		if s.Shard.Id == top {
			p.topLeader = number(cmp.Or(s.Leader, s.Shard.PreferredLeader, s.Shard.Members[0].Node))
		}
	}
	return p, nil
}

// shared counts the shards that two nodes both hold.
func (p locations) shared(a, b int) (shards int) {
	for _, group := range p.groups {
		if slices.Contains(group, a) && slices.Contains(group, b) {
			shards++
		}
	}
	return shards
}

// chooseVictims keeps the lost nodes to one zone, so that every shard keeps a majority. The slow node is the one outside
// that zone which shares fewest shards with them. So it could be passed over, except while the zone is cut off.
func (p locations) chooseVictims() victims {
	v := victims{killed: p.topLeader, dead: p.topLeader % hourZones}
	if v.dead == v.killed {
		v.dead += hourZones
	}
	var others []int
	for i := range p.nodes {
		if i%hourZones != v.dead%hourZones {
			others = append(others, i)
		}
	}
	needed := func(node int) int { return p.shared(node, v.dead) + p.shared(node, v.killed) }
	v.slow = slices.MinFunc(others, func(a, b int) int { return needed(a) - needed(b) })
	return v
}

// toKill follows the top merchant to a new leader, unless that is the slow node or some shard's majority needs it.
func (p locations) toKill(v victims) int {
	if p.topLeader == v.slow || p.shared(p.topLeader, v.dead) > 0 {
		return v.killed
	}
	return p.topLeader
}
