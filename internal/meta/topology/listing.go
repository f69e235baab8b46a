package topology

import (
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/ledgerline/ledgerline/api"
)

// A view may have a thousand nodes and tens of thousands of shards, and some code asks about them at every tick, or for
// every message. So what takes a walk over them is worked out once, when it is first wanted. Later views share the
// result until one of those objects changes.

// listing is the objects of one kind in order of id. It is nil in the zero View.
type listing[T any] struct {
	once sync.Once
	all  []T
}

// inOrder returns a list that must not be changed.
func inOrder[ID ~uint32, T any](l *listing[T], objects map[ID]T) []T {
	if l == nil {
		return nil
	}
	l.once.Do(func() { l.all = sorted(objects) })
	return l.all
}

func sorted[ID ~uint32, T any](m map[ID]T) []T {
	all := make([]T, 0, len(m))
	for _, id := range slices.Sorted(maps.Keys(m)) {
		all = append(all, m[id])
	}
	return all
}

// keptUnless returns what an earlier view has worked out, or a blank if any of its objects have changed.
func keptUnless[T any](changes int, earlier *T) *T {
	if changes > 0 {
		return new(T)
	}
	return earlier
}

// placements says where the shards are. It too is nil in the zero View.
type placements struct {
	once   sync.Once
	byNode map[api.NodeID][]*api.Shard
	moving []*api.Shard
}

func (v *View) placed() *placements {
	p := v.placements
	if p == nil {
		return &placements{}
	}
	p.once.Do(func() {
		p.byNode = map[api.NodeID][]*api.Shard{}
		for _, s := range inOrder(v.shardList, v.shards) {
			moving := len(s.Joining) > 0
			for _, m := range s.Members {
				p.byNode[m.Node], moving = append(p.byNode[m.Node], s), moving || m.Leaving || m.Recalled
			}
			if moving {
				p.moving = append(p.moving, s)
			}
		}
	})
	return p
}

// ShardsOn yields the shards that have a member on a node, by id.
func (v *View) ShardsOn(node api.NodeID) iter.Seq[*api.Shard] {
	return slices.Values(v.placed().byNode[node])
}

// CountOn returns how many members a node has.
func (v *View) CountOn(node api.NodeID) int { return len(v.placed().byNode[node]) }

// MovingShards yields the shards that have a member which is joining, leaving or recalled, by id.
func (v *View) MovingShards() iter.Seq[*api.Shard] { return slices.Values(v.placed().moving) }

// CountShards returns how many shards there are.
func (v *View) CountShards() int { return len(v.shards) }

// Holds reports whether a node has a replica which has not been given up.
func (v *View) Holds(node api.NodeID) bool {
	counts := func(m *api.Member) bool { return m.Node == node && !m.GivenUp }
	has := func(s *api.Shard) bool { return slices.ContainsFunc(s.Members, counts) }
	return !v.Node(node).GetGivenUp() && slices.ContainsFunc(v.placed().byNode[node], has)
}

// Holders returns the nodes that have such a replica.
func (v *View) Holders() map[api.NodeID]bool {
	holders := map[api.NodeID]bool{}
	for node := range v.placed().byNode {
		if v.Holds(node) {
			holders[node] = true
		}
	}
	return holders
}

// Drained reports whether a node is draining, and holds nothing any more.
func (v *View) Drained(node api.NodeID) bool {
	return v.Node(node).GetState() == api.Node_DRAINING && v.CountOn(node) == 0
}
