package placement

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A copy takes disk and network from its sender and its receiver, so few run
// at once. Repairs may use more than is left to moves for balance.
const (
	// The catalog takes about half a second over each repair, however small its shard. So a node gets this many for
	// each lane that it can keep busy. Those lanes still read and write for only one at a time.
	repairsPerSize = 8
	movesPerNode   = 4
	copiesInAll    = 128
)

// Change is one step for one shard. Each of its nodes may be zero, for none.
type Change struct {
	Shard api.ShardID
	// The replica on Remove is to leave, once the new one on Add, if any, has caught up.
	Add, Remove api.NodeID
	Preferred   api.NodeID
}

// Changes returns the steps to start now, most urgent first. It returns none
// when all is even, or when as much is under way as may be.
func (p *Plan) Changes() []Change {
	var changes []Change
	for _, step := range []func(*shard) (Change, bool){p.shrink, p.repair, p.separate, p.unseat} {
		for _, s := range p.shards {
			if c, ok := step(s); ok {
				changes = append(changes, c)
			}
		}
	}
	// Each kind of move waits for the kind before, which does much of its work on the way.
	for _, worth := range []func(*group, *node, *node) bool{(*group).evensWithin, (*group).evensReplicas} {
		for _, g := range p.groups {
			if !g.catalog {
				changes = append(changes, p.levelReplicas(g, worth)...)
			}
		}
		if p.waiting {
			break
		}
	}
	if !slices.ContainsFunc(p.shards, func(s *shard) bool { return s.moving }) {
		changes = append(changes, p.gather(p.shards)...)
	}
	return append(changes, p.placeLeaders()...)
}

// repair adds a replica that is missing, or moves one off an emptying node. If
// the best node for it is busy it waits, rather than copy the shard twice.
func (p *Plan) repair(s *shard) (Change, bool) {
	var from *node
	for _, n := range s.staying {
		// What is missing comes first: a node that returns may be needed to make up the number.
		if n.evicts(s) && (from == nil || !n.Up) && (len(s.staying) == s.wanted || n.Gone) {
			from = n
		}
	}
	if s.sender == nil || len(s.staying) > s.wanted || len(s.staying) == s.wanted && (from == nil || s.joining) {
		return Change{}, false
	}
	to := p.target(s, from)
	if to == nil || !p.hasRoom(s, to, mostRepairs) {
		p.waiting = p.waiting || to != nil
		return Change{}, false
	}
	return p.move(s, from, to), true
}

// shrink takes one replica from a shard that has more than it wants: one that is
// of no use, or else the one whose loss leaves the zones and the nodes most even.
func (p *Plan) shrink(s *shard) (Change, bool) {
	if s.sender == nil || len(s.staying) <= s.wanted || s.joining || len(s.leaving) > 0 {
		return Change{}, false
	}
	from := slices.MaxFunc(s.staying, func(a, b *node) int {
		if a.keeps(s) != b.keeps(s) {
			if a.keeps(s) {
				return -1
			}
			return 1
		}
		return cmp.Or(s.crowding(a, nil)-s.crowding(b, nil), s.pull(b, b).compare(s.pull(a, a)), s.group.compareReplicas(a, b))
	})
	s.remove(from)
	s.leaving, s.steady = append(s.leaving, from), false
	return Change{Shard: s.id, Remove: from.ID}, true
}

// separate moves a replica out of a zone that has more than its part of them.
func (p *Plan) separate(s *shard) (Change, bool) {
	var from *node
	for _, n := range s.staying {
		crowded := s.crowding(n, nil) > (s.wanted+p.zones-1)/max(p.zones, 1)
		if crowded && n.keeps(s) && (from == nil || s.group.compareReplicas(n, from) > 0) {
			from = n
		}
	}
	if from == nil || !s.steady {
		return Change{}, false
	}
	to := p.target(s, from)
	if to == nil || s.crowding(to, from) >= s.crowding(from, from) || !p.hasRoom(s, to, mostMoves) {
		return Change{}, false
	}
	return p.move(s, from, to), true
}

// unseat takes leadership off an emptying node, which need not wait for a copy.
func (p *Plan) unseat(s *shard) (Change, bool) {
	if slices.Contains(s.staying, s.preferred) && !s.preferred.evicts(s) || !s.chooseLeader() {
		return Change{}, false
	}
	return Change{Shard: s.id, Preferred: s.preferred.ID}, true
}

// levelReplicas makes moves that even out a group. It takes from the
// heaviest node that can give, so that no node gives what it must get back.
func (p *Plan) levelReplicas(g *group, worth func(g *group, from, to *node) bool) (changes []Change) {
	gains := func(from, to *node) bool { return worth(g, from, to) }
	for givers := givers(p.open, g.compareReplicas, gains); len(givers) > 0; {
		from := slices.MaxFunc(givers, g.compareReplicas)
		o := p.bestOffer(g, from, gains)
		if o.shard != nil && p.ready(o) {
			changes = append(changes, p.move(o.shard, from, o.to))
			continue
		}
		// If the best shard has to wait, so does the giver: to move another would part that one from its fellows.
		// Those that have no more than their share then wait too.
		p.waiting = p.waiting || o.shard != nil
		givers = slices.DeleteFunc(givers, func(n *node) bool {
			return n == from || o.shard != nil && g.replicas[n.index] <= p.fairShare(o.shard, n)
		})
	}
	return changes
}

func (g *group) evensWithin(from, to *node) bool { return g.relief(from, to) > 0 }

func (g *group) evensReplicas(from, to *node) bool {
	return evens(g.relief(from, to), relief(from, to, from.replicas, to.replicas))
}

// bestOffer returns, of the moves from a node that even out a group, the one that gathers its shards most.
func (p *Plan) bestOffer(g *group, from *node, gains func(from, to *node) bool) (best offer) {
	takers := slices.DeleteFunc(slices.Clone(p.open), func(to *node) bool { return !gains(from, to) })
	for _, s := range g.shards {
		if !s.steady && !s.moving || !slices.Contains(s.staying, from) {
			continue
		}
		to := p.targetAmong(takers, s, from)
		if to == nil || s.crowding(to, from) > s.crowding(from, from) {
			continue
		}
		o := s.offer(from, to)
		if best.shard == nil || o.gain.compare(best.gain) > 0 || o.gain == best.gain && !p.ready(best) {
			best = o
		}
	}
	return best
}

func (p *Plan) ready(o offer) bool { return o.shard.steady && p.hasRoom(o.shard, o.to, mostMoves) }

// givers returns the open nodes that have too much beside the lightest one,
// heaviest first.
func givers[T any](open []T, compare func(a, b T) int, gains func(from, to T) bool) []T {
	if len(open) == 0 {
		return nil
	}
	lightest := slices.MinFunc(open, compare)
	var givers []T
	for _, n := range open {
		if gains(n, lightest) {
			givers = append(givers, n)
		}
	}
	slices.SortStableFunc(givers, func(a, b T) int { return compare(b, a) })
	return givers
}

func (p *Plan) hasRoom(s *shard, to *node, most func(*node) int) bool {
	return s.unborn || p.copies < copiesInAll && to.copies < most(to) && s.sender.copies < most(s.sender)
}

func mostRepairs(n *node) int { return repairsPerSize * min(n.Size, len(n.lanes)) }
func mostMoves(*node) int     { return movesPerNode }

func (p *Plan) countCopy(s *shard, to *node) {
	p.copies++
	to.copies++
	s.sender.copies++
}

func (p *Plan) move(s *shard, from, to *node) Change {
	c := Change{Shard: s.id, Add: to.ID}
	if from != nil {
		c.Remove = from.ID
		s.remove(from)
	}
	s.add(to)
	if from == s.preferred && s.chooseLeader() {
		c.Preferred = s.preferred.ID
	}
	if !s.unborn {
		s.steady, s.joining, s.moving = false, true, true
		p.countCopy(s, to)
	}
	return c
}
