package host

import (
	"maps"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/leadership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// counterparts returns, in order, the nodes that this one would call if it led all the shards that it is next in line for:
// the preferred leaders of its tables' index shards, and of its index shards' sources. It leaves out those that it sends
// heartbeats to. So a cluster keeps at most three links for each pair of a base shard and an index shard, however many nodes it has.
func (c *control) counterparts() []api.NodeID {
	view, self := c.View(), c.host.cfg.Node
	type group struct {
		table api.TableID
		index bool
	}
	held := map[group]bool{}
	for s := range view.ShardsOn(self) {
		if c.isNextInLine(s) {
			held[group{s.Table, s.Kind == api.Shard_INDEX}] = true
		}
	}
	nodes := map[api.NodeID]bool{}
	addLeaders := func(ranges []*api.Range) {
		for _, r := range ranges {
			if leader := view.Shard(r.Shard).GetPreferredLeader(); leader != 0 && !c.Peer(leader).Watched {
				nodes[leader] = true
			}
		}
	}
	for g := range held {
		if g.index {
			addLeaders(view.Table(g.table).GetRanges())
			continue
		}
		for _, index := range view.Table(g.table).GetIndexes() {
			addLeaders(index.Ranges)
		}
	}
	return slices.Sorted(maps.Keys(nodes))
}

// isNextInLine reports whether this node should lead a shard now, or after one more failure.
func (c *control) isNextInLine(s *api.Shard) bool {
	ahead := 0
	for m := range leadership.Order(s.Id, s.PreferredLeader, s.Members) {
		if m.Node == c.host.cfg.Node {
			break
		}
		if peer := c.Peer(m.Node); !peer.Down && !peer.Sick {
			ahead++
		}
	}
	return ahead < 2
}

func (c *control) receiveDetour(d *wire.Detour) {
	if direct := len(d.Path) == 2; direct && d.Kind == wire.Detour_ANSWER {
		c.keeper.Answered(d.Path[0], c.Now())
	}
	c.finder.Receive(d, c.Now())
}
