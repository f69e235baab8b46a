package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// While a table is resharded its definition changes twice a second. If every shard logged each at once, all
// lanes would be busy at the same moment, and every write under way would begin again. So a shard puts off
// a definition that tells only of other shards' steps. That is safe, since any shard may be slow to hear of one.

// Shards put a definition off for up to this long, each for its own part. It bounds the wait of whoever needs all to have logged it.
const (
	maxPutOff    = 8 * time.Second
	putOffPhases = 32
)

// putOff is the latest definition that has been put off, if any.
type putOff struct {
	version uint64
	until   time.Duration
}

// putsOff reports whether a newer definition can wait.
func (l *leader) putsOff(table *api.Table) bool {
	if l.putOff.version != table.Version {
		if l.table == nil || l.disowned() && !l.fenced || l.concerns(table) {
			return false
		}
		if l.putOff.version == 0 {
			l.putOff.until = l.term.Now() + maxPutOff*time.Duration(l.id%putOffPhases+1)/putOffPhases
		}
		l.putOff.version = table.Version
	}
	return l.term.Now() < l.putOff.until
}

// concerns reports whether a definition differs from the logged one in more than other shards' steps.
// While anything is built or dropped every definition does, since the catalog may be waiting for the very latest to be logged.
func (l *leader) concerns(table *api.Table) bool {
	unsettled := func(x *api.Index) bool { return x.State != api.Index_READY && len(x.Ranges) > 0 }
	if table.WantedShards == 0 || table.Dropping || slices.ContainsFunc(table.Indexes, unsettled) ||
		topology.Has(table.Ranges, l.id) == l.fenced || !topology.ParentIn(table, l.id).EqualVT(topology.ParentIn(l.table, l.id)) {
		return true
	}
	indexes := slices.DeleteFunc(slices.Clone(table.Indexes), func(x *api.Index) bool { return !kept(x) })
	if !slices.EqualFunc(indexes, l.table.Indexes, (*api.Index).EqualVT) {
		return true
	}
	// The rest by reflection, which is slow, so that a new field concerns every shard.
	logged, newer := l.table.ProtoReflect(), table.ProtoReflect()
	fields := newer.Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		if name := f.Name(); name != "ranges" && name != "steps" && name != "version" && name != "indexes" && !logged.Get(f).Equal(newer.Get(f)) {
			return true
		}
	}
	return false
}
