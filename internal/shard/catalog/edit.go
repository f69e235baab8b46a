package catalog

import (
	"maps"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// edit gathers the objects that one command changes. The objects of a view
// never change, so it hands out copies, which bear the command's version.
type edit struct {
	from    *topology.View
	version uint64
	format  uint32
	last    *wire.LastIds

	trailsSinceMs int64
	settings      []*api.Setting

	// A nil object has been removed.
	nodes   map[api.NodeID]*api.Node
	tables  map[api.TableID]*api.Table
	shards  map[api.ShardID]*api.Shard
	apiKeys map[uint32]*api.APIKey

	outcomes []*wire.AlterOutcome
	dropped  *wire.DroppedTable
}

func newEdit(from *topology.View, last *wire.LastIds) *edit {
	return &edit{
		from: from, version: from.Version + 1, format: from.Format, last: last, trailsSinceMs: from.TrailsSinceMs, settings: from.Settings,
		nodes: map[api.NodeID]*api.Node{}, tables: map[api.TableID]*api.Table{}, shards: map[api.ShardID]*api.Shard{},
		apiKeys: map[uint32]*api.APIKey{},
	}
}

func (e *edit) node(id api.NodeID) *api.Node {
	n := copyOnce(e.nodes, e.from.Node(id), id)
	n.Version = e.version
	return n
}

func (e *edit) table(id api.TableID) *api.Table {
	t := copyOnce(e.tables, e.from.Table(id), id)
	t.Version = e.version
	return t
}

func (e *edit) index(table api.TableID, build api.BuildID) *api.Index {
	return topology.Build(e.table(table), build)
}

func (e *edit) shard(id api.ShardID) *api.Shard {
	s := copyOnce(e.shards, e.from.Shard(id), id)
	s.Version = e.version
	return s
}

func (e *edit) removeShards(ranges []*api.Range) {
	for _, r := range ranges {
		e.shards[r.Shard] = nil
	}
}

func copyOnce[ID ~uint32, T object[ID, T]](copies map[ID]T, original T, id ID) T {
	if _, ok := copies[id]; !ok {
		copies[id] = original.CloneVT()
	}
	return copies[id]
}

func (e *edit) empty() bool {
	return len(e.nodes)+len(e.tables)+len(e.shards)+len(e.apiKeys) == 0 && e.format == e.from.Format &&
		slices.Equal(e.settings, e.from.Settings)
}

// delta returns the objects' changes, or nil if there are none.
func (e *edit) delta() *api.Delta {
	if e.empty() {
		return nil
	}
	d := &api.Delta{Cluster: e.from.Cluster, Since: e.from.Version, Version: e.version, Format: e.format, TrailsSinceMs: e.trailsSinceMs}
	d.Settings = e.settings
	d.Nodes, d.RemovedNodes = list(e.nodes)
	d.Tables, d.RemovedTables = list(e.tables)
	d.Shards, d.RemovedShards = list(e.shards)
	d.ApiKeys, d.RemovedApiKeys = list(e.apiKeys)
	return d
}

func list[ID ~uint32, T any](objects map[ID]*T) (changed []*T, removed []ID) {
	return resolve(slices.Collect(maps.Keys(objects)), func(id ID) *T { return objects[id] })
}
