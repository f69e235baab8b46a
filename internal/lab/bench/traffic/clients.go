package traffic

import (
	"hash/maphash"
	"sync/atomic"
)

// sightingBits is ample for the logins of a ten-minute run.
const sightingBits = 1 << 27

// client is one of the application's servers.
type client struct {
	Store
	number int
}

// drawClient returns any client, or with loops one of those that the worker's own loop serves.
func (w *worker) drawClient() client {
	first, step := 0, 1
	if len(w.Loops) > 0 {
		first, step = w.index, len(w.Loops)
	}
	number := first + step*w.rng.IntN((len(w.Clients)-first+step-1)/step)
	return client{w.Clients[number], number}
}

// sightings remembers which client has looked up which email, in one bit for
// each hash. It may take a first time for a repeat, but never the reverse.
type sightings struct {
	seed  maphash.Seed
	words []atomic.Uint32
}

func newSightings() sightings {
	return sightings{maphash.MakeSeed(), make([]atomic.Uint32, sightingBits/32)}
}

// add reports whether the email is new to the client.
func (s sightings) add(c client, email string) (first bool) {
	bit := (maphash.String(s.seed, email) + uint64(c.number)) % sightingBits
	mask := uint32(1) << (bit % 32)
	return s.words[bit/32].Or(mask)&mask == 0
}
