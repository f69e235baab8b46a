package base

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Only a value's first bucket knows how many buckets a query must read, and it forgets that if it is restored from
// backups. So the change that first uses a spread also sends it back there. The spread then comes again the way that
// the entries do: a first bucket that has a source's changes up to some LSN knows every bucket that those have used.

// hearSpreads learns of wider spreads, which are in their first bucket's log.
func (l *leader) hearSpreads(b *build, spreads []*api.Spread) {
	for _, s := range spreads {
		if l.widths[b.Build] == nil {
			l.widths[b.Build] = map[string]uint32{}
		}
		l.widths[b.Build][string(s.Value)] = max(l.widths[b.Build][string(s.Value)], s.Width)
	}
}

// chooseWidth returns the width for an entry that is new to its value.
func (l *leader) chooseWidth(c *wire.Commit, b *build, e schema.Entry) uint32 {
	value := valueOf(e)
	frozen, width := b.frozenWidth(value), l.widths[b.Build][string(value)]
	if width <= frozen {
		return frozen
	}
	if first := schema.BucketShard(b.Ranges, value, 0); l.feedOf(b, first).spreads[string(value)] < width {
		spread := b.mutation(wire.Mutation_SPREAD, e, 1)
		spread.Width = width
		c.Mutations = append(c.Mutations, spread)
	}
	return width
}

// noteSpreads takes the mutations of a commit that has been applied, so that later ones need not repeat its spreads.
func (l *leader) noteSpreads(mutations []*wire.Mutation) {
	for _, e := range mutations {
		if e.Op != wire.Mutation_SPREAD {
			continue
		}
		f, value := l.feeds[e.Shard], string(e.Key[:e.SortAt])
		if f.spreads == nil {
			f.spreads = map[string]uint32{}
		}
		f.spreads[value] = max(f.spreads[value], e.Width)
	}
}
