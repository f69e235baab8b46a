package shard

import "github.com/ledgerline/ledgerline/api"

// When an operator gives a replica up, entries that others have acted on may be lost with it. The shard then
// begins a new era: its terms jump, and so must every other number that its machine hands out, so that
// none from the lost entries is used again.

const eraBits = 32

// Era returns how many of a shard's replicas had been given up by some term, or by some version of the catalog.
func Era[N ~uint64](number N) uint64 { return uint64(number) >> eraBits }

// FirstTermOfEra returns a term that is later than all those of earlier eras.
func FirstTermOfEra(era uint64) api.Term { return api.Term(era << eraBits) }

// Derived is a Machine that can be built again from other shards.
type Derived interface {
	// MarkIncomplete says that the shard's only replica has lost commands. It must not answer from what is left.
	MarkIncomplete()
}
