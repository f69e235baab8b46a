package catalog

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// Each shard is a Raft group, which costs CPU and packets even when idle. So without a user's
// number a table begins small, with up to a shard for each node within these bounds, and grows (autoshard.go).
const (
	minDefaultTableShards, maxDefaultTableShards = 4, 16
	minDefaultIndexShards                        = 2
)

func (l *leader) defaultTableShards() uint32 {
	shards := minDefaultTableShards
	for 2*shards <= min(activeNodes(l.ahead), maxDefaultTableShards) {
		shards *= 2
	}
	return uint32(shards)
}

// reshard only records how many shards a table or an index is to have. The catalog's upkeep then works towards that.
func (l *leader) reshard(e *edit, c *api.Reshard) *api.Error {
	if err := schema.CheckReshard(c); err != nil {
		return shard.AsError(err)
	}
	if c.Index != "" {
		return l.reshardIndex(e, c)
	}
	t, err := findTable(l.ahead, c.Table)
	if err != nil {
		return err
	}
	if t.WantedShards != 0 || int(c.Shards) != len(t.Ranges) {
		if err := l.checkChange(t, nil, t.WantedShards, c.Shards); err != nil {
			return err
		}
		wantTableShards(e, t, c.Shards)
	}
	e.table(t.Id).MinShards = c.Shards
	return nil
}

func (l *leader) reshardIndex(e *edit, c *api.Reshard) *api.Error {
	t, x, err := findIndex(l.ahead, &api.IndexName{Table: c.Table, Index: c.Index})
	switch {
	case err != nil:
		return err
	case x.State == api.Index_FAILED:
		return api.Errorf(api.Error_INVALID, "the build of index %q has failed; create it again, with the number of shards that it is to have", x.Name)
	case x.WantedShards != 0 || c.Shards != x.Definition.Shards:
		if err := l.checkChange(t, x, x.WantedShards, c.Shards); err != nil {
			return err
		}
		l.wantIndexShards(e, t, x, c.Shards)
	}
	next := e.index(t.Id, x.Build)
	next.MinShards, next.Failure = c.Shards, ""
	return nil
}

// wantTableShards begins a table's resharding. One from data format 3 has yet to record how many shards it began with.
// Nobody knows whether a user chose that number, so it is taken to be a user's.
func wantTableShards(e *edit, t *api.Table, shards uint32) {
	next := e.table(t.Id)
	if next.WantedShards = shards; next.CreatedShards == 0 {
		next.CreatedShards, next.MinShards = uint32(len(t.Ranges)), uint32(len(t.Ranges))
	}
}

// wantIndexShards is the same for an index. It returns the build as it is to be logged.
func (l *leader) wantIndexShards(e *edit, t *api.Table, x *api.Index, shards uint32) *api.Index {
	next := e.index(t.Id, x.Build)
	if next.WantedShards = shards; next.CreatedShards == 0 {
		next.CreatedShards, next.MinShards = x.Definition.Shards, x.Definition.Shards
		// Data format 3 did not record who chose a spread either.
		all := widestWithin(spreads(x, l.roll.heard.reports(l.ahead, x.Ranges)), maxFrozenBytes)
		next.Declared = widest(schema.MaxShards, x.Declared, all)
	}
	return next
}

// checkChange never refuses a repeat of the request that is being worked on, nor one that calls it off.
func (l *leader) checkChange(t *api.Table, x *api.Index, underWay, shards uint32) *api.Error {
	if shards == underWay || int(shards) == len(rangesOf(t, x)) {
		return nil
	}
	return l.checkShards(t, x, shards)
}

// checkShards refuses new shards for a build, or with none for a table, that the cluster cannot carry beside
// the present ones. They take the place of any that were asked for earlier.
func (l *leader) checkShards(t *api.Table, x *api.Index, shards uint32) *api.Error {
	if err := l.checkDisks(t, x); err != nil {
		return err
	}
	// Halving is the way out for a cluster that is at its capacity, and fits in the slack which that leaves.
	if int(shards) <= (len(rangesOf(t, x))+1)/2 {
		return nil
	}
	wanted := t.CloneVT()
	if x == nil {
		wanted.WantedShards = shards
	} else {
		topology.Build(wanted, x.Build).WantedShards = shards
		wanted.Indexes = slices.DeleteFunc(wanted.Indexes, func(other *api.Index) bool { return other.Replaces == x.Build })
	}
	refusal := l.checkCapacity(t.Name, l.layoutOf(wanted))
	if refusal != nil {
		refusal.Message = "the old shards stay until the new ones serve, and " + refusal.Message
	}
	return refusal
}

// checkDisks refuses to reshard if the second copy would take over half of the free space. An index has all of its entries
// twice for a while, and a table only the records of the steps that are under way.
func (l *leader) checkDisks(t *api.Table, x *api.Index) *api.Error {
	var needed, free uint64
	for _, r := range l.roll.heard.reports(l.ahead, rangesOf(t, x)) {
		needed += r.GetBytes() * uint64(t.WantedReplicas())
	}
	if atOnce := maxWaves * l.waveOf(t); x == nil && atOnce < len(t.Ranges) {
		needed = needed / uint64(len(t.Ranges)) * uint64(atOnce)
	}
	known, pool := false, poolOf(l.ahead, kindOf(x))
	for node, h := range l.roll.heard {
		if !pool.nodes[node] {
			continue
		}
		known = known || h.Disk.GetSizeBytes() != 0
		free += h.Disk.GetFreeBytes() - min(h.Disk.GetReserveBytes(), h.Disk.GetFreeBytes())
	}
	if known && 2*needed > free {
		return api.Errorf(api.Error_INVALID, "the cluster cannot carry the new shards beside the old: they would take %d MiB of disk, and there is room for %d; "+
			"enlarge the disks, or add nodes", needed>>20+1, free/2>>20)
	}
	return nil
}

// resharded is a table or an index.
type resharded interface {
	GetCreatedShards() uint32
	GetMinShards() uint32
}

// agreesOnShards reports whether a request to create something that exists already names a number of shards that fits it.
// An application may repeat its first request at every start, or have been brought up to date.
func agreesOnShards(asked uint32, existing resharded, has int) bool {
	return asked == 0 || int(asked) == has || asked == existing.GetCreatedShards() || asked == existing.GetMinShards()
}
