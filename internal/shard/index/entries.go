package index

import (
	"bytes"
	"encoding/binary"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// entry is one record's place in the index. It is stored under its key as
//
//	version (varint) | recordAt (varint) | fields
type entry struct {
	key      []byte
	recordAt int
	version  uint64
	fields   []byte
}

func (e entry) recordKey() []byte { return e.key[e.recordAt:] }

// decodeEntry copies what it is given.
func decodeEntry(key, value []byte) entry {
	version, n := binary.Uvarint(value)
	recordAt, k := binary.Uvarint(value[n:])
	both := append(append(make([]byte, 0, len(key)+len(value)-n-k), key...), value[n+k:]...)
	return entry{key: both[:len(key):len(key)], recordAt: int(recordAt), version: version, fields: both[len(key):]}
}

func entryKey(dst, key []byte) []byte { return append(append(dst, entryPrefix), key...) }

func tombstoneKey(dst []byte, source int, key []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(dst, tombstonePrefix), uint16(source)), key...)
}

// entryRange returns where the entries in [lo, hi) are stored. A nil hi is the end of the shard.
func entryRange(lo, hi []byte) (from, to []byte) {
	if hi == nil {
		return entryKey(nil, lo), []byte{entryPrefix + 1}
	}
	return entryKey(nil, lo), entryKey(nil, hi)
}

// scanEntries visits the entries in such a range.
func (m *machine) scanEntries(lo, hi []byte, descending bool, visit func(entry) bool) {
	lo, hi = entryRange(lo, hi)
	m.space.Scan(lo, hi, descending, func(key, value []byte) bool { return visit(decodeEntry(key[1:], value)) })
}

// entriesOf returns the entries of a unique value. Once the index is ready there is at most one.
func (m *machine) entriesOf(value []byte) (entries []entry) {
	if owner, cached := m.owners.Get(value); cached {
		if version, n := binary.Uvarint(owner); n > 0 {
			entries = []entry{{key: owner[n:], recordAt: len(value), version: version}}
		}
		return entries
	}
	m.scanEntries(value, keys.PrefixEnd(value), false, func(e entry) bool {
		entries = append(entries, e)
		return len(entries) < maxHoldersListed
	})
	switch len(entries) {
	case 0:
		m.owners.Set(value, nil)
	case 1:
		m.value = append(binary.AppendUvarint(m.value[:0], entries[0].version), entries[0].key...)
		m.owners.Set(value, m.value)
	}
	return entries
}

// applyMutation writes a change or a chunk's entry, unless something newer is
// there. That takes a read only if something newer may be.
func (m *machine) applyMutation(source int, e *wire.Mutation, mayBeStale bool) {
	if e.Op == wire.Mutation_RELEASE || mayBeStale && m.newestVersion(source, e.Key) >= e.Version {
		return
	}
	m.state.Newest[source] = max(m.state.Newest[source], e.Version)
	if m.unique() {
		m.owners.Forget(e.Key[:e.RecordAt])
	}
	m.key = entryKey(m.key[:0], e.Key)
	m.value = binary.AppendUvarint(m.value[:0], e.Version)
	if e.Op == wire.Mutation_PUT {
		m.value = append(binary.AppendUvarint(m.value, uint64(e.RecordAt)), e.Fields...)
		m.space.Set(m.key, m.value)
		return
	}
	m.space.Delete(m.key)
	if m.state.ScanEnds[source] == 0 {
		// A chunk that was read before this delete may still come.
		m.space.Set(tombstoneKey(m.key[:0], source, e.Key), m.value)
	}
}

// newestVersion returns the version of a key's entry or tombstone, or 0.
func (m *machine) newestVersion(source int, key []byte) uint64 {
	m.key = entryKey(m.key[:0], key)
	stored := m.space.Get(m.key)
	if stored == nil && m.state.ScanEnds[source] == 0 {
		m.key = tombstoneKey(m.key[:0], source, key)
		stored = m.space.Get(m.key)
	}
	version, _ := binary.Uvarint(stored)
	return version
}

func (m *machine) applyChunk(source int, chunk *wire.Chunk) {
	if m.state.ScanEnds[source] != 0 {
		return // It is late, and the tombstones that would judge it are gone.
	}
	overtaken := m.raceOf(source).noteChunk(chunk)
	for _, e := range chunk.Entries {
		m.applyMutation(source, e, overtaken(e.Key))
	}
	if chunk.Done {
		m.state.ScanEnds[source] = chunk.Lsn + 1
		m.dropTombstones(source)
		delete(m.races, source)
	}
}

// dropTombstones spares the engine a range delete for each source that has few.
func (m *machine) dropTombstones(source int) {
	const few = 256
	lo, hi := tombstoneKey(nil, source, nil), tombstoneKey(nil, source+1, nil)
	var found [][]byte
	m.space.Scan(lo, hi, false, func(key, _ []byte) bool {
		found = append(found, bytes.Clone(key))
		return len(found) <= few
	})
	if len(found) > few {
		m.space.DeleteRange(lo, hi)
		return
	}
	for _, key := range found {
		m.space.Delete(key)
	}
}
