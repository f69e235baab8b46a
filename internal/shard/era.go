package shard

import "github.com/ledgerline/ledgerline/api"

// When an operator gives a replica up, entries that others have acted on may be lost with it. The shard's terms then
// jump, and so must every other number that its machine hands out, so that none from the lost entries is used again.

// giveUpShift is where a term, or a version of the catalog, has its count of give-ups.
const giveUpShift = 32

// GiveUpCount returns how many of a shard's replicas had been given up by some term, or by some version of the catalog.
func GiveUpCount[N ~uint64](number N) uint64 { return uint64(number) >> giveUpShift }

// FirstTermAfter returns the first term after so many give-ups. It is later than every term before the last of them.
func FirstTermAfter(giveUps uint64) api.Term { return api.Term(giveUps << giveUpShift) }

// Derived is a Machine that can be built again from other shards.
type Derived interface {
	// MarkIncomplete says that the shard's only replica has lost commands. It must not answer from what is left.
	MarkIncomplete()
}
