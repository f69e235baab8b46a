package dispatch

import (
	"sync"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// A transaction's home holds its own keys for the shortest time, and the next transaction need not even wait for
// its commit. So a key that many transactions want should lie at their home. Each reply says which of its keys had the
// longest line, and the dispatcher keeps score. The score only saves time, and changes no answer.

// maxBusyKeys bounds the keys that have a score. All scores are halved after so many reports, so they follow the load.
const maxBusyKeys = 4096

// scoreOfRefusal is what it counts for that a transaction was refused for a busy key.
const scoreOfRefusal = 4

// busyKeys is the score. The zero value is ready.
type busyKeys struct {
	mu      sync.Mutex
	scores  map[uint64]uint32
	reports int
}

func hashOfPlace(p schema.Place) uint64 { return schema.Hash(p.Key) + uint64(p.Table.Id) }

// note takes a report that so many others were in line for a key.
func (b *busyKeys) note(p schema.Place, ahead uint32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.scores == nil {
		b.scores = map[uint64]uint32{}
	}
	for b.reports++; b.reports >= maxBusyKeys || len(b.scores) >= maxBusyKeys; b.reports = 0 {
		for hash, score := range b.scores {
			if b.scores[hash] = score / 2; score < 2 {
				delete(b.scores, hash)
			}
		}
	}
	b.scores[hashOfPlace(p)] += ahead
}

// busiest returns which of some places has the highest score, or else the first, and whether any has a score.
func (b *busyKeys) busiest(places []schema.Place) (at int, known bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var highest uint32
	for i, p := range places {
		if score := b.scores[hashOfPlace(p)]; score > highest {
			at, highest = i, score
		}
	}
	return at, highest > 0
}
