package state

import (
	"bytes"
	"iter"
	"slices"
)

// CachedValues yields the unique values whose owners are in memory, in no order. The state must not be used meanwhile.
func (s *State) CachedValues() iter.Seq[[]byte] { return s.owners.Keys() }

// AuditCached reports whether what is in memory of a unique value, if anything, is what is stored. If not, it is dropped.
func (s *State) AuditCached(value []byte) (right bool) {
	owner, known := s.knownOwner(value)
	if !known {
		return true
	}
	var cached []Entry
	if owner.Key != nil {
		cached = append(cached, owner)
	}
	stored := s.readEntriesOf(value)
	if slices.EqualFunc(cached, stored, func(a, b Entry) bool { return a.SameRow(b) && a.Version == b.Version }) {
		return true
	}
	if s.owners.Forget(value); len(stored) > 0 && s.presence.surelyVacant(value) {
		s.presence = presence{}
	}
	return false
}

// SameRow compares two entries, but for their versions.
func (e Entry) SameRow(other Entry) bool {
	return bytes.Equal(e.Key, other.Key) && e.RecordAt == other.RecordAt && bytes.Equal(e.Fields, other.Fields)
}
