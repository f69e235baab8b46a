package placement

import (
	"cmp"

	"github.com/ledgerline/ledgerline/api"
)

// A node serves each shard on one of its lanes, and a lane has one core. So a node is full as soon as its busiest
// lane is, and leaders are spread over lanes and not only over nodes. A shard's id decides its lane on every node.
// journal/speed/busiest-lane.md has the measurements.

type lane struct {
	node *node
	// These count what the lane leads, of all groups.
	leaders, load int
}

// laneOf returns the lane on which a node serves a shard.
func (n *node) laneOf(s *shard) *lane { return n.lanes[api.LaneOf(s.id, len(n.lanes))] }

// weigh says how heavy an amount of anything is for a lane, which has an equal part of its node's size.
func (l *lane) weigh(amount int) int { return l.node.weigh(amount) * len(l.node.lanes) }

// compareLeaders orders lanes by how many leaders of the group they have, and their nodes. Other groups break a tie.
func (g *group) compareLeaders(a, b *lane) int {
	return cmp.Or(
		a.weigh(g.laneLeaders[a])-b.weigh(g.laneLeaders[b]),
		a.node.weigh(g.leaders[a.node.index])-b.node.weigh(g.leaders[b.node.index]),
		a.weigh(a.leaders)-b.weigh(b.leaders),
		a.node.weigh(a.node.leaders)-b.node.weigh(b.node.leaders))
}

// evensLeaders reports whether passing one of the group's leaderships between two lanes improves the first of those
// measures that it changes.
func (g *group) evensLeaders(from, to *lane) bool {
	inLanes := relief(from, to, g.laneLeaders[from], g.laneLeaders[to])
	allInLanes := relief(from, to, from.leaders, to.leaders)
	a, b := from.node, to.node
	if a == b {
		return cmp.Or(inLanes, allInLanes) > 0
	}
	inNodes := relief(a, b, g.leaders[a.index], g.leaders[b.index])
	return cmp.Or(inLanes, inNodes, allInLanes, relief(a, b, a.leaders, b.leaders)) > 0
}
