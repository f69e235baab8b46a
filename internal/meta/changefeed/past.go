package changefeed

import (
	"math/bits"

	"github.com/ledgerline/ledgerline/api"
)

// A reader who keeps only a time cannot name each shard's timeline, as a cursor does. It keeps a digest of the past
// instead: the sum, over all its hashes, of the timeline in which each reached that time. No election, split or merge
// changes that afterwards. A shard that is rolled back to an earlier time reaches it again in another timeline.

// Modulus bounds a digest. It is a prime, so another timeline gives the same digest only once in so many times.
type Modulus uint64

const (
	// ShortPast is for streams that began at data format 5, whose sequence numbers have four digits to spare.
	ShortPast Modulus = 9973
	// LongPast fits into twelve digits, also when the first eight digits of a change's tie are added to it.
	LongPast Modulus = 998_999_999_993
)

// maxPasts bounds the times of one request.
const maxPasts = 1000

// ModulusOf returns the modulus that a request's long_pasts asks for.
func ModulusOf(long bool) Modulus {
	if long {
		return LongPast
	}
	return ShortPast
}

// CheckPasts refuses a request for too many digests.
func CheckPasts(timesUs []int64) *api.Error {
	if len(timesUs) > maxPasts {
		return api.Errorf(api.Error_INVALID, "pasts_at_us may have at most %d times", maxPasts)
	}
	return nil
}

// PastOf returns the digest of some hashes that share a timeline.
func (m Modulus) PastOf(span *api.HashSpan, timeline uint64) uint64 {
	high, low := bits.Mul64((span.Last-span.First)%uint64(m)+1, timeline)
	return bits.Rem64(high, low, uint64(m))
}

// Join returns the digest of two sets of hashes together.
func (m Modulus) Join(a, b uint64) uint64 { return (a + b) % uint64(m) }

// pasts returns nil unless every part has told its own.
func (r *Reader) pasts() []uint64 {
	if len(r.req.PastsAtUs) == 0 || r.anyPart(func(p *part) bool { return len(p.pasts) != len(r.req.PastsAtUs) }) {
		return nil
	}
	all := make([]uint64, len(r.req.PastsAtUs))
	for _, p := range r.parts {
		for i, past := range p.pasts {
			all[i] = ModulusOf(r.req.LongPasts).Join(all[i], past)
		}
	}
	return all
}
