package placement

import (
	"os"
	"slices"
)

// Two nodes that share a shard have a link to keep busy, and a link that carries many shards sends their
// messages in few packets. So shards are gathered: the measure is the number of pairs of shards that share a link,
// and more is better. Where the nodes divide into threes, it is greatest when each node is in one fixed triple
// (a copyset), and has two links. No list of triples is kept, so other numbers of nodes and replicas need no rules of their own.

// trial chooses a placement to compare with: "scattered", or "few" for two triples a node.
var trial = os.Getenv("LEDGERLINE_PLACEMENT")

func (s *shard) link(n *node, by int) {
	for _, other := range s.staying {
		for _, ends := range [][2]*node{{n, other}, {other, n}} {
			if ends[0].shared[ends[1]] += by; ends[0].shared[ends[1]] == 0 {
				delete(ends[0].shared, ends[1])
			}
		}
	}
}

// pull counts the other shards that n has in common with each of this shard's nodes but from.
func (s *shard) pull(n, from *node) (pull int) {
	for _, other := range s.staying {
		if other == from {
			continue
		}
		shared := other.shared[n]
		if n == from {
			shared--
		}
		switch {
		case trial == "scattered":
			pull -= shared
		case trial != "few":
			pull += shared
		case shared > 0:
			pull += 1<<20 - shared
		case len(n.shared) < 4 && len(other.shared) < 4:
			pull += 1 << 20
		}
	}
	return pull
}

// An offer is a move that could be made, with what it adds to the measure.
type offer struct {
	shard    *shard
	from, to *node
	gain     int
}

func (s *shard) offer(from, to *node) offer {
	return offer{s, from, to, s.pull(to, from) - s.pull(from, from)}
}

// gather makes moves that gather shards, open no link, and leave the nodes as even as they were.
// Most come in pairs, in which two nodes exchange replicas.
func (p *Plan) gather(shards []*shard) (changes []Change) {
	if trial == "scattered" || trial == "few" {
		return nil
	}
	offers := map[[2]*node][]offer{}
	var gainful []offer
	for _, s := range shards {
		for o := range s.offers {
			way := [2]*node{o.from, o.to}
			offers[way] = append(offers[way], o)
			if o.gain > 0 {
				gainful = append(gainful, o)
			}
		}
	}
	slices.SortFunc(gainful, compareOffers)
	// A move changes what others gain, so a node takes part in only one.
	used, tried := map[*node]bool{}, map[[2]*node]int{}
	for _, o := range gainful {
		if used[o.from] || used[o.to] || !p.ready(o) {
			continue
		}
		var moves []offer
		if o.evenInGroup() && o.from.replicas > o.to.replicas {
			moves = []offer{o}
		} else if way := [2]*node{o.to, o.from}; tried[way] < triesPerLink {
			tried[way]++
			if i := slices.IndexFunc(offers[way], func(back offer) bool { return o.pairsWith(back) && p.ready(back) }); i >= 0 {
				moves = []offer{o, offers[way][i]}
			}
		}
		for _, m := range moves {
			for _, n := range m.shard.staying {
				used[n] = true
			}
			used[m.to] = true
			changes = append(changes, p.move(m.shard, m.from, m.to))
		}
	}
	return changes
}

// triesPerLink bounds the search for an exchange between two nodes.
const triesPerLink = 16

func compareOffers(a, b offer) int {
	return slices.Compare([]int{b.gain, int(a.shard.id), a.from.index, a.to.index}, []int{a.gain, int(b.shard.id), b.from.index, b.to.index})
}

// offers yields the moves of a shard that open no link and crowd no zone, in no order.
func (s *shard) offers(yield func(offer) bool) {
	if !s.steady || s.group.catalog || len(s.staying) < 2 {
		return
	}
	for i, from := range s.staying {
		for to := range s.staying[(i+1)%len(s.staying)].shared {
			stranger := func(n *node) bool { return n != from && n.shared[to] == 0 }
			if s.has(to) || !from.open() || !to.open() || to.Full || slices.ContainsFunc(s.staying, stranger) || s.crowding(to, from) > s.crowding(from, from) {
				continue
			}
			if !yield(s.offer(from, to)) {
				return
			}
		}
	}
}

func (o offer) evenInGroup() bool {
	return o.shard.group.replicas[o.from.index] > o.shard.group.replicas[o.to.index]
}

// pairsWith reports whether a move and one in the other direction gain together, and keep their groups even.
func (o offer) pairsWith(back offer) bool {
	gain := o.gain + back.gain
	for _, n := range o.shard.staying {
		if slices.Contains(back.shard.staying, n) {
			gain -= 2 // Its links stay as they are, but each move has counted on the other's shard.
		}
	}
	return gain > 0 && (o.shard.group == back.shard.group || o.evenInGroup() && back.evenInGroup())
}
