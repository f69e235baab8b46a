package pebblekv

import (
	"slices"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// ingestSlack is room for the few writes that follow a table in its commit, which would otherwise have it all copied again.
const ingestSlack = 4 << 10

// Ingest copies a table once, into buffers of the right size. A large one then becomes a run of the write buffer as it
// lies there, and needs no sorting. So it is atomic with the rest of its commit, which a file for Pebble would not be.
func (s *space) Ingest(table kv.Table) {
	var pairs, keyBytes, valueBytes int
	for key, value := range table.All {
		pairs, keyBytes, valueBytes = pairs+1, keyBytes+prefixBytes+len(key), valueBytes+len(value)
	}
	p := s.writable()
	p.keys, p.values = slices.Grow(p.keys, keyBytes+ingestSlack), slices.Grow(p.values, valueBytes+ingestSlack)
	p.fresh = slices.Grow(p.fresh, pairs+minMerged)
	for key, value := range table.All {
		p.set(s.stored(key), value)
	}
}
