package rejoin

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// givenUp is the number of an incarnation that no replica can supersede.
const givenUp = wire.GivenUpNumber

// vector is a crash vector: the latest incarnation of each replica that has ever had to recover.
// It is sorted by replica. Neither it nor its elements are changed, so it may be shared.
type vector []*wire.Incarnation

// compare orders two incarnations of one replica. Nil, the one that it was created in, is first.
func compare(a, b *wire.Incarnation) int {
	return cmp.Or(cmp.Compare(a.GetNumber(), b.GetNumber()), cmp.Compare(a.GetNonce(), b.GetNonce()))
}

func (v vector) find(replica api.ReplicaID) (int, bool) {
	return slices.BinarySearchFunc(v, replica, func(i *wire.Incarnation, replica api.ReplicaID) int {
		return cmp.Compare(i.Replica, replica)
	})
}

func (v vector) of(replica api.ReplicaID) *wire.Incarnation {
	if at, ok := v.find(replica); ok {
		return v[at]
	}
	return nil
}

func (v vector) with(i *wire.Incarnation) vector {
	next := slices.Clone(v)
	at, ok := v.find(i.Replica)
	if ok {
		next[at] = i
		return next
	}
	return slices.Insert(next, at, i)
}

// withLostPart returns a vector in which one more replica is given up. It never was, and stands for lost entries.
func (v vector) withLostPart() vector {
	return v.with(&wire.Incarnation{Replica: math.MaxUint64 - api.ReplicaID(len(v)), Number: givenUp})
}

func (v vector) countGivenUp() (count uint64) {
	for _, i := range v {
		if i.Number == givenUp {
			count++
		}
	}
	return count
}

// hash is 0 for an empty vector, which most shards have, so that it takes no room in a message.
func (v vector) hash() uint64 {
	if len(v) == 0 {
		return 0
	}
	var data []byte
	for _, i := range v {
		data = binary.BigEndian.AppendUint64(data, uint64(i.Replica))
		data = binary.BigEndian.AppendUint64(data, i.Number)
		data = binary.BigEndian.AppendUint64(data, i.Nonce)
	}
	return xxhash.Sum64(data)
}

// GivesUp reports whether a vector has a replica as given up.
func GivesUp(stored []*wire.Incarnation, replica api.ReplicaID) bool {
	return vector(stored).of(replica).GetNumber() == givenUp
}
