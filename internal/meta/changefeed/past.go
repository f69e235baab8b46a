package changefeed

import "github.com/ledgerline/ledgerline/api"

// A reader who keeps only a time cannot name each shard's timeline, as a cursor does. It keeps a digest of the past
// instead: the sum, over all its hashes, of the timeline in which each reached that time. No election, split or merge
// changes that afterwards. A shard that is set back to an earlier time reaches it again in another timeline.

const (
	// pastModulus is the greatest prime that fits the four digits which a stream's sequence number has to spare.
	pastModulus = 9973
	// maxPasts bounds the times of one request.
	maxPasts = 1000
)

// CheckPasts refuses a request for too many digests.
func CheckPasts(timesUs []int64) *api.Error {
	if len(timesUs) > maxPasts {
		return api.Errorf(api.Error_INVALID, "pasts_at_us may have at most %d times", maxPasts)
	}
	return nil
}

// PastOf returns the digest of some hashes that share a timeline.
func PastOf(span *api.HashSpan, timeline uint64) uint32 {
	hashes := (span.Last-span.First)%pastModulus + 1
	return uint32(hashes * (timeline % pastModulus) % pastModulus)
}

// JoinPasts returns the digest of two sets of hashes together.
func JoinPasts(a, b uint32) uint32 { return (a + b) % pastModulus }

// pasts returns nil unless every part has told its own.
func (r *Reader) pasts() []uint32 {
	if len(r.req.PastsAtUs) == 0 || r.anyPart(func(p *part) bool { return len(p.pasts) != len(r.req.PastsAtUs) }) {
		return nil
	}
	all := make([]uint32, len(r.req.PastsAtUs))
	for _, p := range r.parts {
		for i, past := range p.pasts {
			all[i] = JoinPasts(all[i], past)
		}
	}
	return all
}
