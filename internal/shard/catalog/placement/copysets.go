package placement

import (
	"cmp"
	"slices"
)

// Two nodes that share a shard have a link to keep busy, and a link that carries many shards sends their messages
// in few packets. So the nodes are divided into copysets of three, and a shard's replicas go to one copyset wherever
// evenness allows. Nodes that are left over, and replicas beyond the third, go with the nodes that they share most with.
//
// The copysets are not stored. Each plan reads them from where the shards are, so they change only when they must.
// Nor does the end of moves depend on them: a move that only gathers must also add to the pairs of shards that share a link.

type copyset struct{ nodes []*node }

// findCopysets joins the nodes that share most, and then the others, like sizes together.
func (p *Plan) findCopysets() {
	type link struct {
		shared int
		a, b   *node
	}
	var members []*node
	var links []link
	zones := map[int]bool{}
	for _, a := range p.nodes {
		if a.Emptying || a.reserved {
			continue
		}
		a.copyset, members, zones[a.zone] = &copyset{[]*node{a}}, append(members, a), true
		for b, shared := range a.shared {
			if b.index < a.index && b.copyset != nil {
				links = append(links, link{shared, a, b})
			}
		}
	}
	if len(zones) == 0 {
		return
	}
	perZone := (Replicas + len(zones) - 1) / len(zones)
	slices.SortFunc(links, func(x, y link) int { return cmp.Or(y.shared-x.shared, x.a.index-y.a.index, x.b.index-y.b.index) })
	for _, l := range links {
		l.a.copyset.join(l.b.copyset, perZone)
	}
	members = slices.DeleteFunc(members, func(n *node) bool { return n.copyset.whole() })
	slices.SortStableFunc(members, func(a, b *node) int { return b.Size - a.Size })
	for i, a := range members {
		for _, b := range members[i+1:] {
			if a.copyset.whole() {
				break
			}
			a.copyset.join(b.copyset, perZone)
		}
	}
}

func (c *copyset) whole() bool { return len(c.nodes) == Replicas }

// join takes in another copyset, if the two together could hold a shard.
func (c *copyset) join(other *copyset, perZone int) {
	if c == other || len(c.nodes)+len(other.nodes) > Replicas {
		return
	}
	for _, n := range other.nodes {
		if countZone(c.nodes, n.zone)+countZone(other.nodes, n.zone) > perZone {
			return
		}
	}
	for _, n := range other.nodes {
		n.copyset, c.nodes = c, append(c.nodes, n)
	}
}

func countZone(nodes []*node, zone int) (count int) {
	for _, n := range nodes {
		if n.zone == zone {
			count++
		}
	}
	return count
}

func (s *shard) link(n *node, by int) {
	for _, other := range s.staying {
		for _, ends := range [][2]*node{{n, other}, {other, n}} {
			if ends[0].shared[ends[1]] += by; ends[0].shared[ends[1]] == 0 {
				delete(ends[0].shared, ends[1])
			}
		}
	}
}

// pull is how well a node goes with a shard's other nodes: how many of them are in its copyset,
// and how many other shards it shares with each.
type pull struct{ fellows, shared int }

func (a pull) compare(b pull) int { return cmp.Or(a.fellows-b.fellows, a.shared-b.shared) }

// pull leaves out the replica on from, which may be n itself.
func (s *shard) pull(n, from *node) (sum pull) {
	for _, other := range s.staying {
		if other == from {
			continue
		}
		if n.copyset != nil && other.copyset == n.copyset {
			sum.fellows++
		}
		sum.shared += other.shared[n]
		if n == from {
			sum.shared--
		}
	}
	return sum
}

// An offer is a move that could be made, with the pull that it would gain.
type offer struct {
	shard    *shard
	from, to *node
	gain     pull
}

func (s *shard) offer(from, to *node) offer {
	before, after := s.pull(from, from), s.pull(to, from)
	return offer{s, from, to, pull{after.fellows - before.fellows, after.shared - before.shared}}
}

// gather brings stray replicas to the copyset that has more of their shard, and leaves the nodes
// as even as they were. That mostly takes a second move, in the other direction.
func (p *Plan) gather(shards []*shard) (changes []Change) {
	var held map[*node][]*shard
	// A search reads all of a node's shards, so two nodes that had nothing to exchange are not tried again in this plan.
	type search struct {
		from, to *node
		group    *group
	}
	failed := map[search]bool{}
	for _, s := range shards {
		for _, o := range s.strays() {
			if !p.ready(o) || failed[search{o.from, o.to, s.group}] {
				continue
			}
			if o.gain.shared > 0 && o.evenInGroup() && relief(o.from, o.to, o.from.replicas, o.to.replicas) >= 0 {
				changes = append(changes, p.move(s, o.from, o.to))
				break
			}
			if held == nil {
				held = byNode(shards)
			}
			if back, ok := p.exchange(o, held[o.to]); ok {
				changes = append(changes, p.move(s, o.from, o.to), p.move(back.shard, back.from, back.to))
				break
			}
			failed[search{o.from, o.to, s.group}] = true
		}
	}
	return changes
}

func byNode(shards []*shard) map[*node][]*shard {
	held := map[*node][]*shard{}
	for _, s := range shards {
		for _, n := range s.staying {
			held[n] = append(held[n], s)
		}
	}
	return held
}

// strays returns the moves that would give a replica more fellows of its copyset.
func (s *shard) strays() (offers []offer) {
	for _, member := range s.staying {
		if member.copyset == nil {
			continue
		}
		for _, to := range member.copyset.nodes {
			for _, from := range s.staying {
				if s.mayGather(from, to) {
					if o := s.offer(from, to); o.gain.fellows > 0 {
						offers = append(offers, o)
					}
				}
			}
		}
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return b.gain.compare(a.gain) })
	return offers
}

func (s *shard) mayGather(from, to *node) bool {
	return s.steady && !s.group.catalog && !s.has(to) && slices.Contains(s.staying, from) &&
		from.open() && to.open() && from.copyset.whole() && to.copyset.whole() && !to.Full && s.crowding(to, from) <= s.crowding(from, from)
}

// evenInGroup reports whether a move leaves its group no less even.
func (o offer) evenInGroup() bool {
	return o.shard.group.relief(o.from, o.to) >= 0
}

// exchange finds the best move in the other direction, such that the two gain together and keep their groups even.
func (p *Plan) exchange(o offer, shards []*shard) (best offer, ok bool) {
	for _, s := range shards {
		if !s.mayGather(o.to, o.from) {
			continue
		}
		back := s.offer(o.to, o.from)
		for _, n := range o.shard.staying {
			if slices.Contains(s.staying, n) {
				back.gain.shared -= 2 // This node's links stay as they are, but each move has counted on the other's shard.
			}
		}
		even := s.group == o.shard.group || o.evenInGroup() && back.evenInGroup()
		if even && back.gain.fellows >= 0 && o.gain.shared+back.gain.shared > 0 && p.ready(back) && (!ok || back.gain.compare(best.gain) > 0) {
			best, ok = back, true
		}
	}
	return best, ok
}
