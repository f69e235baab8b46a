package topology

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// Definition returns what a restore needs to make a table again. It leaves out where the shards are, and what is under
// way. WantedShards says how many shards the table has. An index is READY if it has ever been, and otherwise BUILDING.
func Definition(t *api.Table) *api.Table {
	d := &api.Table{
		Name: t.Name, Key: t.Key, PartitionFields: t.PartitionFields, Types: t.Types, NarrowNumbers: t.NarrowNumbers,
		Labels:   t.Labels,
		Replicas: t.Replicas, Expires: t.Expires, Changes: t.Changes, Origin: t.Origin,
		WantedShards:  cmp.Or(t.WantedShards, uint32(len(t.Ranges))),
		CreatedShards: t.CreatedShards, MinShards: t.MinShards,
	}
	if t.Origin.GetWithoutReceipts() != nil { // Every cut would store them.
		d.Origin = t.Origin.CloneVT()
		d.Origin.WithoutReceipts = nil
	}
	for _, x := range t.LocalIndexes {
		d.LocalIndexes = append(d.LocalIndexes, &api.Index{Name: x.Name, Definition: x.Definition})
	}
	for _, x := range t.Indexes {
		if IndexNamed(t, x.Name) != x || x.State > api.Index_READY {
			continue
		}
		state := api.Index_BUILDING
		if x.State == api.Index_READY || x.Rebuild {
			state = api.Index_READY
		}
		d.Indexes = append(d.Indexes, &api.Index{
			Name: x.Name, Definition: x.Definition, State: state, CreatedShards: x.CreatedShards, MinShards: x.MinShards,
		})
	}
	slices.SortFunc(d.Indexes, func(a, b *api.Index) int { return cmp.Compare(a.Name, b.Name) })
	return d
}
