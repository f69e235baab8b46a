package schema

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// Stamp says which of its value's moves came before a cursor's page (internal/shard/moves). It is zero, and takes no room
// in the cursor, if no row of the value has ever moved.
type Stamp struct {
	// counts has their number in each bucket, up to the last that has any.
	counts []uint64
	// Digest is the sum of their digests and of the index's seed.
	Digest uint64
	// Checked spans the moves that the page saw only by checks on read. The next page may not hear of those,
	// so a cursor within one is encoded as crossed.
	Checked KeySpans
	crossed bool
}

// A stamp begins with one of these bytes, and no key does.
const (
	crossedTag = 0xfd
	// It is followed by the digest (8 bytes), the number of counts and each count (varints).
	stampTag = 0xfe
	// Nodes of data format 5 give out stamps of this size, which count as zero.
	format5StampTag, format5StampSize = 0xff, 25
)

// Add takes in the moves of one bucket. The buckets must come in order.
func (s *Stamp) Add(bucket int, count, digest uint64) {
	if count > 0 {
		s.counts = append(append(s.counts, make([]uint64, bucket-len(s.counts))...), count)
		s.Digest += digest
	}
}

// Count returns the number of moves in a bucket.
func (s *Stamp) Count(bucket int) uint64 {
	if bucket >= len(s.counts) {
		return 0
	}
	return s.counts[bucket]
}

func (s *Stamp) appendTo(b []byte) []byte {
	switch {
	case s.crossed:
		return append(b, crossedTag)
	case s.Digest == 0 && len(s.counts) == 0:
		return b
	}
	b = binary.AppendUvarint(binary.BigEndian.AppendUint64(append(b, stampTag), s.Digest), uint64(len(s.counts)))
	for _, count := range s.counts {
		b = binary.AppendUvarint(b, count)
	}
	return b
}

// CutStamp parts what follows the first byte of a cursor into its stamp, if it has one, and the rest.
func CutStamp(b []byte) (s Stamp, rest []byte, ok bool) {
	const digestEnd = 1 + 8
	switch {
	case len(b) == 0 || b[0] < crossedTag:
		return s, b, true
	case b[0] == crossedTag:
		return Stamp{crossed: true}, b[1:], true
	case b[0] == format5StampTag && len(b) >= format5StampSize:
		return s, b[format5StampSize:], true
	case b[0] != stampTag || len(b) < digestEnd:
		return s, nil, false
	}
	s.Digest, b = binary.BigEndian.Uint64(b[1:]), b[digestEnd:]
	buckets, n := binary.Uvarint(b)
	for ; n > 0 && buckets > 0 && buckets <= MaxShards; buckets-- {
		var count uint64
		b = b[n:]
		count, n = binary.Uvarint(b)
		s.counts = append(s.counts, count)
	}
	if n <= 0 || buckets > 0 {
		return s, nil, false
	}
	return s, b[n:], true
}

// KeySpan has the keys from Lo to Hi, both included.
type KeySpan struct{ Lo, Hi []byte }

// KeySpans are in order, and none overlaps another.
type KeySpans []KeySpan

// maxSpans bounds them. Any further one is joined to its neighbour, which may expire a cursor between the two.
const maxSpans = 32

// With adds the keys between two. It may change the list that it is given.
func (all KeySpans) With(a, b []byte) KeySpans {
	if bytes.Compare(a, b) > 0 {
		a, b = b, a
	}
	from := sort.Search(len(all), func(i int) bool { return bytes.Compare(all[i].Hi, a) >= 0 })
	to := sort.Search(len(all), func(i int) bool { return bytes.Compare(all[i].Lo, b) > 0 })
	if from == to && len(all) == maxSpans {
		from = min(from, len(all)-1)
		to = from + 1
	}
	if from < to {
		a, b = slices.MinFunc([][]byte{a, all[from].Lo}, bytes.Compare), slices.MaxFunc([][]byte{b, all[to-1].Hi}, bytes.Compare)
	}
	return slices.Replace(all, from, to, KeySpan{a, b})
}

// OrderBit returns the bit that stands for the index's order in a shard's set of those in which rows have moved.
// Several may share one, which only ends their walks at a rebuild. It is 0 if there are no sort fields to change.
func (x *Index) OrderBit() uint64 {
	if len(x.def.Sort) == 0 || x.recordKey == nil {
		return 0
	}
	return 1 << (x.identity % 64)
}

// Exact reports whether the page is part of a walk that must notice the rows which cross its cursors.
func (p *Plan) Exact() bool { return p.exact && version.Has(p.Format, version.ExactWalks) }

// SetFormat takes the data format as a shard's node knows it. If the shard records moves, an earlier leader has known of format 6.
func (p *Plan) SetFormat(format uint32, recordsMoves bool) {
	if p.Format = format; recordsMoves {
		p.Format = max(format, uint32(version.ExactWalks))
	}
}

// MovesUnrecorded refuses a page of an exact walk at a shard that has stood still since the rise to data format 6.
func MovesUnrecorded(id api.ShardID) *api.Error {
	return api.Errorf(api.Error_UNAVAILABLE, "shard %d has yet to go over to data format 6; try again", id)
}

// Resumes reports whether the query has a cursor. One that has only `after` begins a new walk.
func (p *Plan) Resumes() bool { return p.resumes }

// MovesPassed returns how many of the value's moves in a bucket came before the cursor's page.
func (p *Plan) MovesPassed(bucket int) uint64 { return p.start.stamp.Count(bucket) }

// FollowsOn reports whether the walk may go on, given the digest that the shards have for the moves that its cursor counts.
func (p *Plan) FollowsOn(digest uint64) bool {
	return !p.resumes || !p.start.stamp.crossed && p.start.stamp.Digest == digest
}

// Walks reports whether a key lies in the range of the whole walk.
func (p *Plan) Walks(key []byte) bool { return inRange(key, p.wholeLo, p.wholeHi) }

// Crosses reports whether a row that moves between two keys stays in the walk's range, and changes sides of the cursor.
func (p *Plan) Crosses(from, to []byte) bool {
	return inRange(from, p.Lo, p.Hi) != inRange(to, p.Lo, p.Hi) && p.Walks(from) && p.Walks(to)
}

func inRange(key, lo, hi []byte) bool {
	return bytes.Compare(lo, key) <= 0 && bytes.Compare(key, hi) < 0
}

// CursorCrossed is the refusal of a page that could make its walk miss or repeat a row. With tokens it is NOT_CURRENT,
// since the move may be their write, and P3 allows no other answer for that.
func CursorCrossed(index string, hasTokens bool) *api.Error {
	code := api.Error_CURSOR_EXPIRED
	if hasTokens {
		code = api.Error_NOT_CURRENT
	}
	return api.Errorf(code, "a row of index %q may have moved across the cursor, so the walk could miss or repeat it: "+
		"begin again without the cursor, or go on with `inexact`", index)
}
