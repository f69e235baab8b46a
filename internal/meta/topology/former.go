package topology

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A token may name a base shard that the catalog does not list. That is a former shard, whose range has passed to children, or it is
// newer than the copy of the catalog, or a restore has lost it. Ids do not tell these apart, since a lost branch may have used any.
// So a table lists its former shards.

// NoteFormer adds a step's parents to the former shards of a table, before their cutover.
func (v *View) NoteFormer(t *api.Table, parents []*api.Range) {
	t.FormerShardsFrom = v.formerShardsFrom(t)
	for _, r := range parents {
		t.FormerShards = append(t.FormerShards, r.Shard)
	}
	slices.Sort(t.FormerShards)
}

// formerShardsFrom returns the id from which on a table's list lacks no former shard.
// Where no list has been begun, it goes by the fact that a child has a higher id than its parents.
func (v *View) formerShardsFrom(t *api.Table) (from api.ShardID) {
	if len(t.GetFormerShards()) > 0 {
		return t.FormerShardsFrom
	}
	for _, r := range t.GetRanges() {
		if v.Shard(r.Shard).GetChild() {
			from = max(from, r.Shard)
		}
	}
	return from
}

// Strangers returns those of some shards that are not listed, and cannot be former shards of a table.
func (v *View) Strangers(table api.TableID, shards []api.ShardID) (strangers []api.ShardID) {
	t := v.Table(table)
	from := v.formerShardsFrom(t)
	for _, id := range shards {
		if _, former := slices.BinarySearch(t.GetFormerShards(), id); !former && id >= from && v.Shard(id) == nil {
			strangers = append(strangers, id)
		}
	}
	return strangers
}
