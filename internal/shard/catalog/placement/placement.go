// Package placement decides which nodes hold a shard's replicas, and which of
// them leads. It is a pure function of the cluster that it is shown.
//
// In order of importance it wants: each shard's replicas on as many nodes that are not
// being emptied; as few of them in one zone as can be; each table and index
// spread evenly, since load is even only within one of those; all replicas
// spread evenly; shards gathered on few links (copysets.go); and leaders
// spread evenly over lanes, by their load or else as replicas are (leaders.go). Evenly
// means in proportion to the nodes' sizes. Every move that is not a repair
// improves the first of these measures that it changes, so moves come to an end.
//
// In a large cluster the catalog's nodes are emptied of all else.
//
// A replica counts at its destination from the moment that its move starts. A
// node that is merely down keeps its share, and neither gives nor takes.
package placement

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// Replicas is how many replicas a shard has, given as many nodes, unless it asks for more.
const Replicas = 3

// MaxSize is the size beyond which a node's one log and one engine are taken to limit it. It is an estimate.
const MaxSize = 8

// sizeUnit can be divided by every size.
const sizeUnit = 840

// The catalog's work grows with the cluster.
const (
	// catalogWeight is what one of its replicas counts for.
	catalogWeight = 2
	// Beyond so many nodes it has its nodes to itself, if their zones can spare them.
	reserveAbove       = 64
	reserveAboveInZone = 16
)

// Node is a place for replicas. Its id is not zero.
type Node struct {
	ID   api.NodeID
	Zone string
	Up   bool
	// Emptying nodes are to give up all that they hold.
	Emptying bool
	// Full nodes are short of disk. No replica is copied to one, and new shards avoid them.
	Full bool
	// Gone nodes are emptying, and can never hold a replica again.
	Gone bool
	// Size is from 1 to MaxSize, and a node's share of replicas and leaders is in proportion. Zero stands for the smallest of the others.
	Size int
	// Lanes is how many lanes share its shards. Zero stands for one.
	Lanes int
}

// Shard is where a shard is now, and how it is doing.
type Shard struct {
	ID api.ShardID
	// Group is the same for the shards of one table, or of one index. The
	// catalog's is zero.
	Group uint64
	// Replicas is how many it is to have, or zero for the usual number.
	Replicas int
	// Staying includes Joining. A node in Leaving cannot take a new replica yet.
	Staying, Joining, Leaving []api.NodeID
	Preferred                 api.NodeID
	// Leader is the node that leads now, or zero.
	Leader  api.NodeID
	Healthy int
	// Load is the work of leading it, in any unit. The leaders of a group that has none are spread by their number.
	Load int
}

// Plan is a cluster as it will be after the changes made so far.
type Plan struct {
	nodes []*node
	open  []*node // up, and neither emptying nor reserved
	lanes []*lane // of the open nodes
	zones int     // among the open nodes
	// The sum of the open nodes' sizes, in all and by zone.
	size   int
	inZone []int
	shards []*shard
	groups []*group
	copies int // under way
	// waiting says that a move has been put off until another has ended.
	waiting bool
}

type node struct {
	Node
	index, zone int
	// reserved nodes are to hold only the catalog.
	reserved bool
	// What it holds of all groups.
	replicas, leaders int
	lanes             []*lane
	// copies counts the copies under way that it sends or receives.
	copies int
	// shared counts the shards that it has in common with each other node.
	shared map[*node]int
	// copyset is nil for a node that is to be emptied.
	copyset *copyset
}

func (n *node) open() bool { return n.Up && !n.Emptying && !n.reserved }

// weigh says how heavy an amount of anything is for a node of this size.
func (n *node) weigh(amount int) int { return amount * (sizeUnit / n.Size) }

// evicts reports whether a node is to give up its replica of a shard.
func (n *node) evicts(s *shard) bool { return n.Emptying || n.reserved && !s.group.catalog }

// keeps reports whether a node that has a replica of a shard is up, and is to keep it.
func (n *node) keeps(s *shard) bool { return n.Up && !n.evicts(s) }

type shard struct {
	id               api.ShardID
	group            *group
	wanted, load     int
	staying, leaving []*node
	preferred        *node
	// sender is the leader, which a new replica is copied from.
	sender *node
	// steady shards are whole, healthy and at rest. Only they move for balance.
	steady bool
	// unborn shards exist only in this plan, so moving them is free.
	unborn  bool
	joining bool
	// moving shards are in a move that is going well, and will soon be steady.
	moving bool
}

type group struct {
	catalog bool
	// measured groups have some load.
	measured bool
	shards   []*shard
	// By node index.
	replicas, leaders []int
	laneLeaders       map[*lane]int
}

// New starts a plan. The order of nodes and shards must not depend on chance.
func New(nodes []Node, shards []Shard) *Plan {
	p := &Plan{}
	byID := p.addNodes(nodes)
	find := func(ids []api.NodeID) (found []*node) {
		for _, id := range ids {
			found = append(found, byID[id])
		}
		return found
	}
	groups := map[uint64]*group{}
	for _, in := range shards {
		if groups[in.Group] == nil {
			groups[in.Group] = p.addGroup(in.Group == 0)
		}
		s := p.addShard(in.ID, groups[in.Group], in.Replicas)
		for _, n := range find(in.Staying) {
			s.add(n)
		}
		s.load, s.group.measured = in.Load, s.group.measured || in.Load > 0
		s.prefer(byID[in.Preferred])
		s.leaving, s.sender, s.joining = find(in.Leaving), byID[in.Leader], len(in.Joining) > 0
		if s.sender == nil {
			continue // Its copies are stuck, and must not hold up others.
		}
		s.steady = !s.joining && len(s.leaving) == 0 && in.Healthy >= len(s.staying)
		s.moving = s.joining || len(s.leaving) > 0 && in.Healthy >= s.wanted
		for _, n := range find(in.Joining) {
			p.countCopy(s, n)
		}
	}
	if catalog := groups[0]; catalog != nil {
		p.reserve(catalog.shards[0].staying)
	}
	p.inZone = make([]int, len(p.nodes))
	for _, n := range p.open {
		p.size, p.inZone[n.zone] = p.size+n.Size, p.inZone[n.zone]+n.Size
		p.lanes = append(p.lanes, n.lanes...)
	}
	p.findCopysets()
	return p
}

// reserve counts nodes that are down too, so that a failure moves nothing.
func (p *Plan) reserve(nodes []*node) {
	all, inZone := 0, map[int]int{}
	for _, n := range p.nodes {
		if !n.Emptying {
			all++
			inZone[n.zone]++
		}
	}
	for _, n := range nodes {
		n.reserved = all > reserveAbove && inZone[n.zone] > reserveAboveInZone
	}
	if open := slices.DeleteFunc(slices.Clone(p.open), func(n *node) bool { return n.reserved }); len(open) > 0 {
		p.open = open
	}
}

func (p *Plan) addNodes(nodes []Node) map[api.NodeID]*node {
	byID := make(map[api.NodeID]*node, len(nodes))
	zones, openZones := map[string]int{}, map[string]bool{}
	smallest := MaxSize
	for _, in := range nodes {
		smallest = min(smallest, cmp.Or(in.Size, MaxSize))
	}
	for i, in := range nodes {
		in.Size = cmp.Or(in.Size, smallest)
		if _, ok := zones[in.Zone]; !ok {
			zones[in.Zone] = len(zones)
		}
		n := &node{Node: in, index: i, zone: zones[in.Zone], shared: map[*node]int{}}
		for range max(in.Lanes, 1) {
			n.lanes = append(n.lanes, &lane{node: n})
		}
		byID[n.ID] = n
		p.nodes = append(p.nodes, n)
		if n.open() {
			p.open = append(p.open, n)
			openZones[n.Zone] = true
		}
	}
	p.zones = len(openZones)
	return byID
}

func (p *Plan) addGroup(catalog bool) *group {
	g := &group{catalog: catalog, replicas: make([]int, len(p.nodes)), leaders: make([]int, len(p.nodes))}
	g.laneLeaders = map[*lane]int{}
	p.groups = append(p.groups, g)
	return g
}

func (p *Plan) addShard(id api.ShardID, g *group, replicas int) *shard {
	s := &shard{id: id, group: g, wanted: cmp.Or(replicas, Replicas)}
	g.shards = append(g.shards, s)
	p.shards = append(p.shards, s)
	return s
}

// Place finds nodes for a new group of shards, numbered from first. It needs
// one node that is up and not emptying, and uses fewer than it is asked for if it must.
func (p *Plan) Place(first api.ShardID, count, replicas int) []Shard {
	g := p.addGroup(false)
	for i := range count {
		p.addShard(first+api.ShardID(i), g, replicas)
	}
	for _, s := range g.shards {
		s.unborn, s.steady = true, true
		for range min(replicas, len(p.open)) {
			s.add(p.target(s, nil))
		}
		s.prefer(s.staying[0])
	}
	// Choosing one at a time can leave the last few shards a poor choice.
	for len(p.levelReplicas(g, (*group).evensReplicas)) > 0 || len(p.gather(g.shards)) > 0 {
	}
	for len(p.levelLeaders(g)) > 0 {
	}
	placed := make([]Shard, count)
	for i, s := range g.shards {
		placed[i] = Shard{ID: s.id, Replicas: replicas, Preferred: s.preferred.ID}
		for _, n := range s.staying {
			placed[i].Staying = append(placed[i].Staying, n.ID)
		}
	}
	return placed
}

// target returns the best node for a replica that takes the place of the one
// on from, or is a further one if from is nil. It returns nil if there is none.
func (p *Plan) target(s *shard, from *node) *node { return p.targetAmong(p.open, s, from) }

func (p *Plan) targetAmong(nodes []*node, s *shard, from *node) *node {
	var best *node
	var lowest [4]int
	for _, n := range nodes {
		held := s.group.replicas[n.index]
		cost := [4]int{s.crowding(n, from), 0, n.weigh(held), n.weigh(n.replicas)}
		if n.Full {
			if !s.unborn || from != nil {
				continue // Only a new shard has to go somewhere.
			}
			cost[1] = 1
		}
		if len(s.staying) > 0 && held < p.fairShare(s, n) {
			// It will get more of the group in any case, so the only question is which shards.
			cost[2], cost[3] = -1, 0
		}
		order := slices.Compare(cost[:], lowest[:])
		if best != nil && order > 0 || s.has(n) {
			continue
		}
		if best == nil || order < 0 || s.breakTie(n, best, from) < 0 {
			best, lowest = n, cost
		}
	}
	return best
}

// fairShare is how many replicas of a shard's group a node will hold when all is even, rounded down.
func (p *Plan) fairShare(s *shard, n *node) int {
	shards, inZone := len(s.group.shards)*n.Size, p.inZone[n.zone]
	least, most := s.wanted/p.zones, (s.wanted+p.zones-1)/p.zones
	return min(max(shards*s.wanted/p.size, shards*least/inZone), shards*most/inZone)
}

// breakTie orders two nodes that are equally light. A shard's first node is to lead it.
func (s *shard) breakTie(a, b, from *node) int {
	if len(s.staying) == 0 {
		byLeaders := s.group.compareLeaders(a.laneOf(s), b.laneOf(s))
		return cmp.Or(byLeaders, cmp.Compare(scatter(s.id, a.ID), scatter(s.id, b.ID)))
	}
	return cmp.Or(s.pull(b, from).compare(s.pull(a, from)), s.group.compareReplicas(a, b), a.copies-b.copies,
		cmp.Compare(scatter(s.id, a.ID), scatter(s.id, b.ID)))
}

// scatter is a hash that orders the nodes differently for every shard.
func scatter(shard api.ShardID, node api.NodeID) uint64 {
	x := (uint64(shard)<<32 | uint64(node)) * 0x9e3779b97f4a7c15
	return (x ^ x>>32) * 0x9e3779b97f4a7c15
}

// crowding counts the shard's replicas in n's zone, but for the one on from.
func (s *shard) crowding(n, from *node) (count int) {
	for _, other := range s.staying {
		if other != from && other.zone == n.zone {
			count++
		}
	}
	return count
}

// has reports whether a node has a replica of the shard, if only one that is leaving.
func (s *shard) has(n *node) bool {
	return slices.Contains(s.staying, n) || slices.Contains(s.leaving, n)
}

func (s *shard) add(n *node) {
	s.link(n, 1)
	s.staying = append(s.staying, n)
	s.count(n, 1)
}

func (s *shard) remove(n *node) {
	s.staying = slices.DeleteFunc(s.staying, func(other *node) bool { return other == n })
	s.link(n, -1)
	s.count(n, -1)
}

func (s *shard) count(n *node, by int) {
	s.group.replicas[n.index] += by
	if s.group.catalog {
		by *= catalogWeight
	}
	n.replicas += by
}

func (s *shard) prefer(n *node) {
	s.countLeader(-1)
	s.preferred = n
	s.countLeader(1)
}

func (s *shard) countLeader(by int) {
	if n := s.preferred; n != nil {
		l := n.laneOf(s)
		s.group.leaders[n.index] += by
		s.group.laneLeaders[l] += by
		n.leaders, l.leaders, l.load = n.leaders+by, l.leaders+by, l.load+by*s.load
	}
}

func (g *group) compareReplicas(a, b *node) int {
	return cmp.Or(a.weigh(g.replicas[a.index])-b.weigh(g.replicas[b.index]), a.weigh(a.replicas)-b.weigh(b.replicas))
}

// relief is by how much passing one thing between two nodes lessens the measure of unevenness, given how many each has.
// The measure is the sum of n(n-1)/size. A node's first costs nothing, so that small tables do not all go to the largest nodes.
func relief(from, to interface{ weigh(int) int }, has, otherHas int) int {
	return from.weigh(has-1) - to.weigh(otherHas)
}

// evens reports whether a move makes two nodes more alike, given its relief to the group and to all.
func evens(inGroup, inAll int) bool { return inGroup > 0 || inGroup == 0 && inAll > 0 }

func (g *group) relief(from, to *node) int {
	return relief(from, to, g.replicas[from.index], g.replicas[to.index])
}
