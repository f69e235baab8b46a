package topology

import (
	"maps"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// Counterparts returns, in order, the nodes that one would call if it led all its shards: the preferred
// leaders of the index shards of its base shards' tables, and of the base shards of its index shards'.
func (v *View) Counterparts(node api.NodeID) []api.NodeID {
	type group struct {
		table api.TableID
		index bool
	}
	held := map[group]bool{}
	for _, s := range v.shards {
		if slices.ContainsFunc(s.Members, func(m *api.Member) bool { return m.Node == node }) {
			held[group{s.Table, s.Kind == api.Shard_INDEX}] = true
		}
	}
	nodes := map[api.NodeID]bool{}
	for _, s := range v.shards {
		if held[group{s.Table, s.Kind != api.Shard_INDEX}] && s.PreferredLeader != node && s.PreferredLeader != 0 {
			nodes[s.PreferredLeader] = true
		}
	}
	return slices.Sorted(maps.Keys(nodes))
}
