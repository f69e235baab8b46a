package wire

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// EraOf returns the id of the era that an LSN is in, given a base shard's eras in order. The first era is not listed, and its id is 0.
func EraOf(eras []*Era, lsn api.LSN) uint64 {
	for _, e := range slices.Backward(eras) {
		if e.After < lsn {
			return e.Id
		}
	}
	return 0
}
