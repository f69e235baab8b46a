package state

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Entry is one record's place in the index. It is stored under its key as
//
//	Version (varint) | RecordAt (varint) | Fields
type Entry struct {
	// Key is the indexed value, the sort fields and, from RecordAt on, the record's key.
	Key      []byte
	RecordAt int
	// Version is that of the record, as of the change that wrote the entry.
	Version api.LSN
	// Fields are those that a page returns. In a unique index they are the whole record, or empty.
	Fields []byte
}

// RecordKey returns the key of the entry's record.
func (e Entry) RecordKey() []byte { return e.Key[e.RecordAt:] }

// EntryOf returns the entry that a mutation puts, without its version.
func EntryOf(put *wire.Mutation) Entry {
	return Entry{Key: put.Key, RecordAt: int(put.RecordAt), Fields: put.Fields}
}

// Within reports whether lo <= key < hi.
func Within(key, lo, hi []byte) bool {
	return bytes.Compare(key, lo) >= 0 && bytes.Compare(key, hi) < 0
}

// decodeEntry copies what it is given.
func decodeEntry(key, value []byte) Entry {
	version, n := binary.Uvarint(value)
	recordAt, k := binary.Uvarint(value[n:])
	fields := value[n+k:]
	both := make([]byte, 0, len(key)+len(fields))
	both = append(both, key...)
	both = append(both, fields...)
	return Entry{Key: both[:len(key):len(key)], RecordAt: int(recordAt), Version: api.LSN(version), Fields: both[len(key):]}
}

func entryKey(dst, key []byte) []byte { return append(append(dst, entryPrefix), key...) }

func tombstoneKey(dst []byte, source int, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(dst, tombstonePrefix), uint16(source)), key...)
}

// entryRange returns where the entries in [lo, hi) are stored.
func entryRange(lo, hi []byte) (from, to []byte) {
	if hi == nil {
		return entryKey(nil, lo), []byte{entryPrefix + 1}
	}
	return entryKey(nil, lo), entryKey(nil, hi)
}

// Get returns the stored entry that has a key, if there is one.
func (s *State) Get(key []byte) (Entry, bool) {
	stored := s.space.Get(entryKey(nil, key))
	if stored == nil {
		return Entry{}, false
	}
	return decodeEntry(key, stored), true
}

// Scan visits the stored entries in [lo, hi), until visit returns false. A nil hi is the end of the shard.
func (s *State) Scan(lo, hi []byte, descending bool, visit func(Entry) bool) {
	lo, hi = entryRange(lo, hi)
	s.space.Scan(lo, hi, descending, func(key, value []byte) bool { return visit(decodeEntry(key[1:], value)) })
}

// PrefetchScan returns the engine's reads for the first rows of such a scan. They may run on any goroutine.
func PrefetchScan(lo, hi []byte, descending bool, rows int) func(kv.Reader) {
	lo, hi = entryRange(lo, hi)
	return func(r kv.Reader) {
		left := rows
		r.Scan(lo, hi, descending, func(_, _ []byte) bool {
			left--
			return left > 0
		})
	}
}

// origin says how a mutation has come to the state.
type origin int

const (
	// unforeseen is any way but a feed, such as a backfill's chunk.
	unforeseen origin = iota
	// fed mutations have been through the leader's queue, so its queries may have reflected them already.
	fed
)

// OnUnforeseen has forget called, for the rest of this term, whenever the entries come to differ from what the feeds
// alone would have made of them. Whoever keeps a copy of entries, and follows only the feeds, must then drop it.
func (s *State) OnUnforeseen(forget func()) { s.forgetCopies = forget }

// mutate is the only way by which an entry changes, so it sees to all that is derived from the entries: the owners and
// their filter, the totals, and the leader's copies. It does nothing if something newer is there.
// To find that out takes a read, so the caller says whether there may be.
func (m *Machine) mutate(source int, change *wire.Mutation, from origin, mayBeStale bool) {
	if !change.ChangesEntry() {
		return
	}
	stored := !mayBeStale || m.newestVersion(source, change.Key) < change.Version
	if expected := from == fed; stored != expected && m.forgetCopies != nil {
		m.forgetCopies()
	}
	if !stored {
		return
	}
	m.saved.Newest[source] = max(m.saved.Newest[source], change.Version)
	version := cmp.Or(change.RecordVersion, change.Version)
	if m.Unique() {
		m.followOwner(change, version)
	}
	if m.Schema.KeepsTotals() {
		m.keepTotals(change)
	}
	m.key = entryKey(m.key[:0], change.Key)
	m.value = binary.AppendUvarint(m.value[:0], uint64(version))
	if change.Op == wire.Mutation_PUT {
		m.value = append(binary.AppendUvarint(m.value, uint64(change.RecordAt)), change.Fields...)
		m.space.Set(m.key, m.value)
		return
	}
	m.space.Delete(m.key)
	if !m.Scanned(source) {
		// A chunk that was read before this delete may still come, and must not bring the entry back.
		m.space.Set(tombstoneKey(m.key[:0], source, change.Key), m.value)
	}
}

// newestVersion returns the version of a key's entry or tombstone, or 0.
func (m *Machine) newestVersion(source int, key []byte) api.LSN {
	m.key = entryKey(m.key[:0], key)
	stored := m.space.Get(m.key)
	if stored == nil && !m.Scanned(source) {
		m.key = tombstoneKey(m.key[:0], source, key)
		stored = m.space.Get(m.key)
	}
	version, _ := binary.Uvarint(stored)
	return api.LSN(version)
}
