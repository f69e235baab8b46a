package changefeed

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// The reader of a DynamoDB stream keeps the rank of its last change in place of a cursor. A shard notes the highest
// rank that it has deleted, which tells whether such a reader has missed anything.

// RankOf returns the rank of a change.
func RankOf(c *api.Change) *api.ChangeRank {
	digest := sha256.Sum256(c.Key)
	return &api.ChangeRank{TimeUs: c.TimeUs, Tie: binary.BigEndian.Uint64(digest[:])}
}

// LastRankAt returns a rank that no change up to some time exceeds.
func LastRankAt(timeUs int64) *api.ChangeRank {
	return &api.ChangeRank{TimeUs: timeUs, Tie: math.MaxUint64}
}

// Higher returns the higher of two ranks, of which nil is the lowest.
func Higher(a, b *api.ChangeRank) *api.ChangeRank {
	if cmp.Or(cmp.Compare(a.GetTimeUs(), b.GetTimeUs()), cmp.Compare(a.GetTie(), b.GetTie())) < 0 {
		return b
	}
	return a
}

// ChangesNothing reports whether a write left its record as it was. A stream leaves such a write out.
func ChangesNothing(c *api.Change) bool { return record.Equal(record.Map(c.Old), record.Map(c.Record)) }
