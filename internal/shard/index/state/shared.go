package state

import (
	"bytes"
	"encoding/binary"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// These find the unique values that have two holders: an entry and another record's claim, or two entries.

// FirstContested returns the least value, from some value on, that has a claim and also another holder, or nil.
func (s *State) FirstContested(from []byte) (first []byte) {
	for _, claims := range s.claims.bySource {
		for _, claim := range claims {
			value := claim.Key[:claim.RecordAt]
			earlier := first == nil || bytes.Compare(value, first) < 0
			if earlier && bytes.Compare(value, from) >= 0 && len(s.Holders(value)) > 1 {
				first = value
			}
		}
	}
	return bytes.Clone(first)
}

// SharedValues walks over about so many entries in [lo, hi), and returns the values that several of them have.
// It also returns where the next walk begins, or nil if it has reached hi. It may run on any goroutine.
func SharedValues(r kv.Reader, lo, hi []byte, entries int) (shared [][]byte, next []byte) {
	var previous []byte
	repeats := 0
	lo, hi = entryRange(lo, hi)
	r.Scan(lo, hi, false, func(key, stored []byte) bool {
		switch value := storedValue(key, stored); {
		case bytes.Equal(value, previous):
			if repeats++; repeats == 1 {
				shared = append(shared, bytes.Clone(value))
			}
			if entries <= 0 {
				next = keys.PrefixEnd(previous)
			}
		case entries <= 0:
			next = bytes.Clone(value)
		default:
			previous, repeats = append(previous[:0], value...), 0
		}
		entries--
		return next == nil
	})
	return shared, next
}

// storedValue returns the unique value of an entry, given its key and its value in the space.
func storedValue(key, stored []byte) []byte {
	_, n := binary.Uvarint(stored)
	recordAt, _ := binary.Uvarint(stored[n:])
	return key[1:][:recordAt]
}
