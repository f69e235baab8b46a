package sizing

import (
	"math/bits"
	"slices"
)

// ShardsPerIsolated is what a value with a shard of its own adds to an index: that shard, and the far side of the range that it cuts.
const ShardsPerIsolated = 2

// MostIsolated returns how many values of an index may have a shard of their own. At least half of its shards are left for the rest.
func MostIsolated(shards int) int { return shards / (2 * ShardsPerIsolated) }

// maxIsolatedBytes bounds an index's isolated values together, since every copy of the catalog has them.
const maxIsolatedBytes = 8 << 10

// IsolatedFit reports whether some values are short enough for each to have a shard of its own.
func IsolatedFit[Value string | []byte](values []Value) bool {
	size := 0
	for _, value := range values {
		size += len(value)
	}
	return size <= maxIsolatedBytes
}

// Starts returns where each of so many shards begins. Each isolated hash is alone in its range, and the rest is divided evenly.
func Starts(shards int, isolated []uint64) []uint64 {
	even := uint64(shards - ShardsPerIsolated*len(isolated))
	var starts []uint64
	for i := range even {
		start, _ := bits.Div64(i, 0, even)
		starts = append(starts, start)
	}
	for _, hash := range isolated {
		starts = append(starts, hash, hash+1)
	}
	slices.Sort(starts)
	if starts = slices.Compact(starts); len(starts) != shards {
		return Starts(shards, isolated[1:]) // A hash lies on a boundary, which only a value that was chosen for it does.
	}
	return starts
}
