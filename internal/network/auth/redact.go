package auth

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Redact returns what the caller may see of a delta: the nodes, which it routes by, and
// the tables that it may see, with their shards. Only *:admin sees API keys, and nobody
// but a backup sees their hashes. The view is the node's, which may be older or newer than the delta.
//
// It lists what may pass, so a field that is added to Delta stays hidden until it is named here.
// A key's grants never change and neither does a table's name, so the deltas that one
// key gets add up to the same copy as a whole one.
func (r Rights) Redact(view *topology.View, delta *api.Delta) *api.Delta {
	shown := &api.Delta{
		Cluster: delta.Cluster, Since: delta.Since, Version: delta.Version, Format: delta.Format, OnlyTables: r.onlyTables(),
		Nodes: delta.Nodes, RemovedNodes: delta.RemovedNodes, TrailsSinceMs: delta.TrailsSinceMs, Settings: delta.Settings,
		RemovedTables: delta.RemovedTables, RemovedShards: delta.RemovedShards, // bare numbers
	}
	hidden := map[api.TableID]bool{}
	for _, table := range view.TablesWithDropped() {
		hidden[table.Id] = !r.Allow(table.Name, api.Grant_STATUS)
	}
	for _, table := range delta.Tables {
		hidden[table.Id] = !r.Allow(table.Name, api.Grant_STATUS)
		if !hidden[table.Id] {
			shown.Tables = append(shown.Tables, HideValues(r, table.Name, shadowsFirst(table)))
		}
	}
	// A shard whose table this node has yet to hear of passes. It names nothing, and
	// the caller's copy would be wrong for good if the table were its own.
	for _, shard := range delta.Shards {
		if shard.Role != nil && !r.Allow(AllTables, api.Grant_STATUS) { // It says where the backups are.
			shard = shard.CloneVT()
			clearAll(shard.Role.ProtoReflect(), protoreflect.StringKind)
		}
		if !hidden[shard.Table] {
			shown.Shards = append(shown.Shards, shard)
		}
	}
	if r.Allow(AllTables, api.Grant_ADMIN) {
		shown.RemovedApiKeys = delta.RemovedApiKeys
		for _, key := range delta.ApiKeys {
			key = key.CloneVT()
			key.Hash, key.Seed = nil, nil
			shown.ApiKeys = append(shown.ApiKeys, key)
		}
	}
	return topology.HideDropped(shown)
}

// shadowsFirst returns a table with the shadows of its indexes at the start of their list. A Go client of data format 3
// knows nothing of shadows and queries the last build of a name, so it would call an index unready while it is resharded.
func shadowsFirst(table *api.Table) *api.Table {
	if !slices.ContainsFunc(table.Indexes, func(x *api.Index) bool { return x.Replaces != 0 }) {
		return table
	}
	table = table.CloneVT()
	slices.SortStableFunc(table.Indexes, func(a, b *api.Index) int { return cmp.Compare(b.Replaces, a.Replaces) })
	return table
}

// onlyTables returns the names that the rights are on, or nil if they are on all tables.
func (r Rights) onlyTables() (names []string) {
	if r.Allow(AllTables, api.Grant_STATUS) {
		return nil
	}
	for _, g := range r {
		if g.Table != AllTables {
			names = append(names, g.Table)
		}
	}
	return names
}
