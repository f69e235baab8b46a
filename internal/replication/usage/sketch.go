package usage

import "time"

// A sketch keeps the subjects that have taken most time, by the Space-Saving algorithm: a newcomer replaces the entry
// of least weight, and inherits that weight. Here it competes only within one set of a few entries, so that an update
// needs no heap. A subject that has more than an eighth of its set's time is never lost, which with an even
// spread of the others is 0.4% of the lane's.
type sketch [sets]set

const (
	sets, ways = 32, 8
	// An entry keeps a buffer of up to this size from one period to the next.
	keptBytes = 256
)

// set has its digests and weights side by side, so that a search reads two cache lines.
type set struct {
	digests [ways]uint64
	weights [ways]time.Duration
	entries [ways]entry
}

type entry struct {
	subject
	// tally leaves out the weight that the entry has inherited, so it is never too large.
	tally
	majority
}

func (s *sketch) add(of subject, account uint64, cost tally) {
	digest := of.digest()
	set := &s[digest%sets]
	at := set.find(digest)
	e := &set.entries[at]
	if set.digests[at] != digest {
		of.encoded = append(e.encoded[:0], of.encoded...)
		set.digests[at], *e = digest, entry{subject: of}
	}
	set.weights[at] += max(cost.time, 1)
	e.tally = e.plus(cost)
	e.vote(account, cost.time.Seconds())
}

// find returns the place of a digest, or else that of least weight.
func (s *set) find(digest uint64) (least int) {
	for i := range ways {
		if s.digests[i] == digest {
			return i
		}
		if s.weights[i] < s.weights[least] {
			least = i
		}
	}
	return least
}

func (s *sketch) all(yield func(digest uint64, e *entry) bool) {
	for i := range s {
		for at, digest := range s[i].digests {
			if digest != 0 && !yield(digest, &s[i].entries[at]) {
				return
			}
		}
	}
}

func (s *sketch) reset() {
	for _, e := range s.all {
		if cap(e.encoded) > keptBytes {
			e.encoded = nil
		}
	}
	for i := range s {
		clear(s[i].digests[:])
		clear(s[i].weights[:])
	}
}

// majority is Boyer and Moore's vote. If an account has over half of the weight, it is the leader.
// The leader has had at least its lead.
type majority struct {
	leader uint64
	lead   float64
}

func (m *majority) vote(account uint64, weight float64) {
	switch {
	case account == m.leader:
		m.lead += weight
	case weight > m.lead:
		m.leader, m.lead = account, weight-m.lead
	default:
		m.lead -= weight
	}
}
