package index

import (
	"slices"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A chunk's entry must not replace anything newer, and to look costs two reads.
// But a chunk reflects every change up to its LSN, so only the few keys that were
// written at a later version need the look. Not replicated: it only saves reads.

const maxRacers = 64

// race is what a shard has written for a source that is still being scanned.
//
// Invariant: every write with a version above the floor is among the racers.
type race struct {
	floor  uint64
	racers []racer
}

type racer struct{ version, keyHash uint64 }

// raceOf must be called before each of the source's writes.
func (m *machine) raceOf(source int) *race {
	if m.races[source] == nil {
		m.races[source] = &race{floor: m.state.Newest[source]}
	}
	return m.races[source]
}

func (r *race) noteChange(e *wire.Mutation) {
	if len(r.racers) == maxRacers {
		r.floor, r.racers = max(r.floor, r.racers[0].version), slices.Delete(r.racers, 0, 1)
	}
	r.racers = append(r.racers, racer{e.Version, schema.Hash(e.Key)})
}

// noteChunk returns a test for which of a chunk's keys may have something newer.
func (r *race) noteChunk(chunk *wire.Chunk) (overtaken func(key []byte) bool) {
	var later []uint64
	for _, c := range r.racers {
		if c.version > chunk.Lsn {
			later = append(later, c.keyHash)
		}
	}
	unknown := r.floor > chunk.Lsn
	for _, e := range chunk.Entries {
		r.floor = max(r.floor, e.Version)
	}
	return func(key []byte) bool { return unknown || later != nil && slices.Contains(later, schema.Hash(key)) }
}
