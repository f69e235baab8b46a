package pebblekv

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// Many keys are made and deleted between two flushes, as are the entries of orders that are soon closed. Pebble
// need never hear of those. Their deletions would be rewritten at every level, and scans would step over them.
// So a flush asks Pebble whether it has a deleted key. One seek answers that for all keys up to Pebble's next.

const (
	// A seek costs about as much as so many deletions do in their lives. A space's flush stops asking while it has
	// made more seeks than the deletions that it has spared, and one in gainlessShare of the others, pay for.
	seekCost      = 16
	gainlessShare = 8
)

// storedKeys tells which keys of one space Pebble lacks. They must be asked for in order.
type storedKeys struct {
	db *pebble.DB
	// it is at Pebble's first key at or after one that was asked for.
	it                  *pebble.Iterator
	seeks, spared, kept int
}

// surelyLacks may say no for a key that Pebble lacks, if that is not worth finding out.
func (s *storedKeys) surelyLacks(key []byte) bool {
	if s.behind(key) && (s.seeks+1)*seekCost <= s.spared+s.kept/gainlessShare {
		s.moveTo(key)
	}
	if s.behind(key) || s.it.Error() != nil || s.it.Valid() && bytes.Equal(s.it.Key(), key) {
		s.kept++
		return false
	}
	s.spared++
	return true
}

func (s *storedKeys) behind(key []byte) bool {
	return s.it == nil || s.it.Valid() && bytes.Compare(s.it.Key(), key) < 0
}

// moveTo first tries a step, which is enough where neighbouring keys are deleted.
func (s *storedKeys) moveTo(key []byte) {
	if s.it == nil {
		all, _ := storedRange(binary.BigEndian.Uint64(key), nil, nil)
		it, err := s.db.NewIter(&pebble.IterOptions{UpperBound: all.upper})
		if err != nil {
			return // The deletion is kept.
		}
		s.it = it
	} else if s.it.Next(); !s.behind(key) {
		return
	}
	s.seeks++
	s.it.SeekGE(key)
}

func (s *storedKeys) close() error {
	if s.it == nil {
		return nil
	}
	return s.it.Close()
}
