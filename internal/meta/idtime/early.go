package idtime

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A dropped table may have taken ids from a clock that is minutes ahead. Were it to hand on their times, the next table of its name
// would refuse right callers when those times came. So it hands on the ids themselves, as far as a bound allows.

// MaxEarly bounds the ids that a name hands on singly, since every copy of the catalog has them.
const MaxEarly = 2048

const hashBits = 16

// Early is a sorted set of digests of request ids.
type Early []uint64

// Digest returns an id's time, followed by a hash of the id. An id that shares it with another is refused like one of a forgotten time.
func Digest(millis int64, id []byte) uint64 {
	return uint64(millis)<<hashBits | xxhash.Sum64(id)>>(64-hashBits)
}

// Hold reports whether a digest is in the set.
func (early Early) Hold(digest uint64) bool {
	_, found := slices.BinarySearch(early, digest)
	return found
}

// Bound returns new sets that hold all that some times and digests do, with at most so many digests. The earliest give way to their times, which pass first.
func Bound(spans Spans, digests []uint64, most int) (Spans, Early) {
	spans, digests = Union(spans), slices.Compact(slices.Sorted(slices.Values(digests)))
	for ; len(digests) > most; digests = digests[1:] {
		millis := int64(digests[0] >> hashBits)
		spans = spans.Add(millis, millis)
	}
	return spans, digests
}
