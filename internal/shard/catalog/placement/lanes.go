package placement

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A node serves each shard on one of its lanes, and a lane has one core. So a node is full as soon as its busiest
// lane is, and leaders are spread over lanes and not only over nodes. A shard's id decides its lane on every node.
// journal/busiest-lane.md has the measurements.

// groupWeight is shared by a group's shards. Until loads are known, a shard of few is thus taken to be the busier.
const groupWeight = 1 << 16

type lane struct {
	node *node
	// load is that of all the shards that the lane leads.
	load int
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
		a.node.weigh(a.node.leaders)-b.node.weigh(b.node.leaders))
}

// evensLeaders reports whether passing one of the group's leaderships between two lanes improves the first of those
// measures that it changes.
func (g *group) evensLeaders(from, to *lane) bool {
	inLanes := relief(from, to, g.laneLeaders[from], g.laneLeaders[to])
	a, b := from.node, to.node
	if a == b {
		return inLanes > 0
	}
	inNodes := relief(a, b, g.leaders[a.index], g.leaders[b.index])
	return cmp.Or(inLanes, inNodes, relief(a, b, a.leaders, b.leaders)) > 0
}

// dealWindow is how many places dealToLanes compares for each shard.
const dealWindow = 64

// dealToLanes exchanges the places of a new group's shards, so that each node's lanes get about equal work.
// New shards are all alike but for their lanes, so nothing else about the placement changes.
func (p *Plan) dealToLanes(g *group) {
	onLane, onNode := map[*lane]int{}, map[*node]int{}
	count := func(s *shard) {
		for _, n := range s.staying {
			work := s.workOn(n) * groupWeight / len(s.group.shards)
			onLane[n.laneOf(s)] += work
			onNode[n] += work
		}
	}
	for _, s := range p.shards {
		if s.group != g {
			count(s)
		}
	}
	for i, s := range g.shards {
		// excess is how much more than their nodes' other lanes those have that s would get in another shard's place.
		excess := func(other *shard) (sum int) {
			for _, n := range other.staying {
				sum += other.workOn(n) * (onLane[n.laneOf(s)]*len(n.lanes) - onNode[n])
			}
			return sum
		}
		places := g.shards[i:min(i+dealWindow, len(g.shards))]
		s.exchangePlaces(slices.MinFunc(places, func(a, b *shard) int { return excess(a) - excess(b) }))
		count(s)
	}
}

// workOn says how much a node does for its replica of a shard, where a follower does 1.
func (s *shard) workOn(n *node) int {
	if n == s.preferred {
		return 6
	}
	return 1
}

func (s *shard) exchangePlaces(other *shard) {
	s.staying, other.staying = other.staying, s.staying
	mine, theirs := s.preferred, other.preferred
	s.prefer(theirs)
	other.prefer(mine)
}
