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
	// These sum the shards that the lane leads, of all groups: by their loads, and by their weights.
	load, weight int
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
		a.weigh(a.weight)-b.weigh(b.weight),
		a.node.weigh(a.node.leaders)-b.node.weigh(b.node.leaders))
}

// evensLeaders reports whether passing one of the group's leaderships between two lanes improves the first of those
// measures that it changes.
func (g *group) evensLeaders(from, to *lane) bool {
	inLanes := relief(from, to, g.laneLeaders[from], g.laneLeaders[to])
	allInLanes := from.weigh(from.weight-g.shardWeight) - to.weigh(to.weight)
	a, b := from.node, to.node
	if a == b {
		return cmp.Or(inLanes, allInLanes) > 0
	}
	inNodes := relief(a, b, g.leaders[a.index], g.leaders[b.index])
	return cmp.Or(inLanes, inNodes, allInLanes, relief(a, b, a.leaders, b.leaders)) > 0
}

// dealWindow is how many places dealToLanes compares for each shard.
const dealWindow = 64

// dealToLanes exchanges the places of a new group's shards, so that each node's lanes get about equally many.
// New shards are all alike but for their lanes, so nothing else about the placement changes.
func (p *Plan) dealToLanes(g *group) {
	// These have the number of the group's replicas, and the weight of all replicas.
	onLane, onNode := map[*lane][2]int{}, map[*node][2]int{}
	count := func(s *shard, inGroup int) {
		for _, n := range s.staying {
			l := n.laneOf(s)
			onLane[l] = [2]int{onLane[l][0] + inGroup, onLane[l][1] + s.group.shardWeight}
			onNode[n] = [2]int{onNode[n][0] + inGroup, onNode[n][1] + s.group.shardWeight}
		}
	}
	for _, s := range p.shards {
		if s.group != g {
			count(s, 0)
		}
	}
	for i, s := range g.shards {
		// excess is how much more than their nodes' other lanes those have that s would get in another shard's place.
		excess := func(other *shard) (sum [2]int) {
			for _, n := range other.staying {
				for k := range sum {
					sum[k] += onLane[n.laneOf(s)][k]*len(n.lanes) - onNode[n][k]
				}
			}
			return sum
		}
		best, least := s, excess(s)
		for _, other := range g.shards[i+1 : min(i+dealWindow, len(g.shards))] {
			if e := excess(other); slices.Compare(e[:], least[:]) < 0 {
				best, least = other, e
			}
		}
		s.exchangePlaces(best)
		count(s, 1)
	}
}

func (s *shard) exchangePlaces(other *shard) {
	s.staying, other.staying = other.staying, s.staying
	mine, theirs := s.preferred, other.preferred
	s.prefer(theirs)
	other.prefer(mine)
}
