package state

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The record that a unique index's entry carries is a copy, which only saves lookups a hop. To log a large one and store
// it on every replica would double what a write costs. So the leader logs a stub in its place, which is its hash and size, and
// alone stores the record. To checksums and to verification a record and its stub are the same. A replica that
// has only the stub reads the record at its base shard, and then caches it. journal/one-hop-login.md has the measurements.

// DefaultStubBytes is the size from which a record is logged as a stub. A smaller one costs little beside its entry, and survives a failover.
const DefaultStubBytes = 512

const stubBytes = 8 + 2

// entryVersion names what one change has put into one entry.
type entryVersion struct {
	key     string
	version api.LSN
}

func appendStub(dst, record []byte) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(dst, schema.Hash(record)), uint16(len(record)))
}

// Stubbed returns a feed as it is to be logged, with a stub for each record of some size or more. This replica
// keeps those records until it applies the feed, or the next term.
func (s *State) Stubbed(feed *wire.Feed, fromBytes int) *wire.Feed {
	logged := feed
	for i, change := range feed.Mutations {
		if !s.Unique() || len(change.Fields) < fromBytes {
			continue
		}
		if logged == feed {
			logged = feed.CloneVT()
		}
		s.unlogged[entryVersion{string(change.Key), change.Version}] = change.Fields
		logged.Mutations[i].Fields, logged.Mutations[i].Stub = nil, appendStub(nil, change.Fields)
	}
	return logged
}

// restoreRecord gives a logged change its record back, if this replica proposed it.
func (m *Machine) restoreRecord(change *wire.Mutation) {
	if len(change.Stub) == 0 || len(m.unlogged) == 0 {
		return
	}
	at := entryVersion{string(change.Key), change.Version}
	if record := m.unlogged[at]; record != nil {
		change.Fields, change.Stub = record, nil
		delete(m.unlogged, at)
	}
}

// Begin forgets the records of feeds that will never be applied.
func (m *Machine) Begin() { clear(m.unlogged) }

// CacheRecord takes a record that has just been read at its base shard. The value's entry answers with it while it is of that version.
func (s *State) CacheRecord(value, key, record []byte, version api.LSN) {
	entries, _ := s.cachedEntriesOf(value)
	if len(entries) == 1 && len(entries[0].Fields) == 0 && bytes.Equal(entries[0].Key, key) && entries[0].Version == version && s.Schema.Carries(record) {
		entries[0].Fields = record
		s.cacheOwner(entries[0])
	}
}

// Digest is schema.Index.Digest of a stored entry.
func (s *State) Digest(e Entry) uint64 {
	if len(e.Stub) > 0 {
		return binary.BigEndian.Uint64(e.Stub) ^ uint64(e.Version)
	}
	return s.Schema.Digest(e.Fields, e.Version)
}

// Checksum hashes every entry that carries its record as if it had the stub.
func (m *Machine) Checksum(sum io.Writer) shard.Hasher {
	asStored := shard.HashAsStored(sum, m.Save())
	if !m.Defined() || !m.Unique() {
		return asStored
	}
	var stubbed []byte
	return func(key, value []byte) int {
		if key[0] != entryPrefix {
			return asStored(key, value)
		}
		e := readEntry(value)
		if len(e.Fields) > 0 {
			e.Fields, e.Stub = nil, appendStub(nil, e.Fields)
		}
		stubbed = appendEntry(stubbed[:0], e)
		size := asStored(key, stubbed)
		if len(e.Stub) == stubBytes {
			size += int(binary.BigEndian.Uint16(e.Stub[8:]))
		}
		return size
	}
}
