package pebblekv

import (
	"cmp"
	"encoding/binary"
)

// An abbreviation is the 16 bytes of a stored key that follow its space's id, filled up with zeros. Two keys of one
// space are in the order of their abbreviations, unless those are equal. So most comparisons need not fetch the keys.
type abbreviation struct{ high, low uint64 }

func abbreviate(key []byte) abbreviation {
	var first [16]byte
	copy(first[:], key[prefixBytes-1:])
	return abbreviation{binary.BigEndian.Uint64(first[:]), binary.BigEndian.Uint64(first[8:])}
}

func (a abbreviation) before(b abbreviation) bool {
	return a.high < b.high || a.high == b.high && a.low < b.low
}

func (a abbreviation) compare(b abbreviation) int {
	if a.high != b.high {
		return cmp.Compare(a.high, b.high)
	}
	return cmp.Compare(a.low, b.low)
}
