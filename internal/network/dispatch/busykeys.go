package dispatch

import (
	"sync"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// A transaction's home latches its own keys last, and holds them for the shortest time. So a key that far more
// transactions want than the others should lie at the home. Among keys that are about as busy, all clients should
// choose alike, since transactions that take their latches in one order do not deadlock.
//
// The dispatcher therefore counts how often each key was in a transaction that met others. That only saves time,
// and changes no answer.

const (
	// maxBusyKeys bounds the keys that have a score. All scores are halved after so many reports, to follow the load.
	maxBusyKeys = 4096
	// A key is busy from this score on. It is about as busy as another if it has this fraction of that one's score.
	busyScore, asBusyDivisor = 8, 4
)

// busyKeys is the score. The zero value is ready.
type busyKeys struct {
	mu      sync.Mutex
	scores  map[uint64]uint32
	reports int
}

func hashOfPlace(p schema.Place) uint64 { return schema.Hash(p.Key) + uint64(p.Table.Id) }

// add raises the scores of some keys.
func (b *busyKeys) add(points uint32, places ...schema.Place) {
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
	for _, p := range places {
		b.scores[hashOfPlace(p)] += points
	}
}

// refused notes that the key at one of a transaction's places had too long a line, and returns where its home should be instead.
// The refusal names only the key that was latched first, and the others may be just as busy. So all get the points, and the busiest
// is the one that comes most often. If only that one got them, clients would choose homes that take the latches out of order.
func (b *busyKeys) refused(places []schema.Place, at int) int {
	if known, busy := b.home(places); busy {
		at = known
	}
	b.add(busyScore, places...)
	return at
}

// home returns at which of its places a transaction should have its home, and whether any of them is busy.
func (b *busyKeys) home(places []schema.Place) (at int, busy bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var highest uint32
	for i, p := range places {
		if score := b.scores[hashOfPlace(p)]; score > highest && score >= busyScore {
			at, highest = i, score
		}
	}
	for i, p := range places {
		if p.Shard < places[at].Shard && b.scores[hashOfPlace(p)] >= highest/asBusyDivisor {
			at = i
		}
	}
	return at, highest > 0
}
