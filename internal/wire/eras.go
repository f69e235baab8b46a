package wire

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// ShardEraOf returns the id of the era that an LSN is in, given a base shard's eras in order. The first era is not listed, and its id is 0.
func ShardEraOf(eras []*ShardEra, lsn api.LSN) uint64 {
	for _, e := range slices.Backward(eras) {
		if e.After < lsn {
			return e.Id
		}
	}
	return 0
}
