package base

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Only a value's first bucket knows how many buckets a query must read, and it forgets that if it is restored from
// backups. So the change that first uses a spread also sends it back there. The spread then comes again the way that
// the entries do: a first bucket that has a source's changes up to some LSN knows every bucket that those have used.

// spreader chooses how many buckets a new entry's value has.
type spreader struct {
	leader *leader
	widths map[api.BuildID]map[string]uint32 // by build and value, as first buckets have announced them
}

// hearSpreads learns of wider spreads, which are in their first bucket's log.
func (sp *spreader) hearSpreads(b *build, spreads []*api.Spread) {
	for _, s := range spreads {
		if sp.widths[b.Build] == nil {
			sp.widths[b.Build] = map[string]uint32{}
		}
		sp.widths[b.Build][string(s.Value)] = max(sp.widths[b.Build][string(s.Value)], s.Width)
	}
}

// chooseWidth returns the width for an entry that is new to its value.
func (sp *spreader) chooseWidth(c *wire.Commit, b *build, e schema.Entry) uint32 {
	value := valueOf(e)
	frozen, width := b.frozenWidth(value), sp.widths[b.Build][string(value)]
	if width <= frozen {
		return frozen
	}
	first := schema.BucketShard(b.Ranges, value, 0)
	if sp.leader.feeder.feedOf(b, first).spreads[string(value)] < width {
		spread := b.mutation(wire.Mutation_SPREAD, e, 1)
		spread.Width = width
		c.Mutations = append(c.Mutations, spread)
	}
	return width
}

// noteSpreads takes the mutations of a commit that has been applied, so that later ones need not repeat its spreads.
func (sp *spreader) noteSpreads(mutations []*wire.Mutation) {
	for _, e := range mutations {
		if e.Op != wire.Mutation_SPREAD {
			continue
		}
		f, value := sp.leader.feeder.feeds[e.Shard], string(e.Key[:e.SortAt])
		if f.spreads == nil {
			f.spreads = map[string]uint32{}
		}
		f.spreads[value] = max(f.spreads[value], e.Width)
	}
}
