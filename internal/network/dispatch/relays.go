package dispatch

import (
	"math/rand/v2"
	"sync/atomic"
)

// relays remembers how many relays the much-read values have, as their last
// pages said. It is only a hint: any shard of an index gives the right answer.
// A slot holds the high bits of a value's id, and the number in its low bits.
type relays [256]atomic.Uint64

const maxRelays = 1<<16 - 1

// draw returns the bucket whose shard is to be asked.
func (r *relays) draw(id uint64) int {
	if n := r.of(id); n > 0 {
		return 1 + rand.IntN(int(n))
	}
	return 0
}

func (r *relays) of(id uint64) uint32 {
	if slot := r[uint8(id)].Load(); slot^id <= maxRelays {
		return uint32(slot & maxRelays)
	}
	return 0
}

// note takes what a page said. A query that failed says 0, in case its relay was the cause.
func (r *relays) note(id uint64, n uint32) {
	n = min(n, maxRelays)
	if n != r.of(id) {
		r[uint8(id)].Store(id&^maxRelays | uint64(n))
	}
}
