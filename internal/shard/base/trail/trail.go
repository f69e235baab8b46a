// Package trail finds the transactions that a loss has left in part.
//
// If an operator lets a shard go on from an old copy, other shards keep their parts of the transactions that it has
// lost. So each base shard keeps a trail: an entry for each transaction that wrote both there and elsewhere. An entry
// is applied together with the writes, and so is lost together with them. A transaction is in part if some of its
// shards have its entry and others lack it (compare.go).
//
// A trail is bounded, and goes to the shard's children at a split or a merge (bequest.go).
// Nothing but the operator's report depends on it.
package trail

import (
	"encoding/binary"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// A shard keeps keptBytes of entries, which is about 100,000 small transactions, and drops them in steps of trimBytes.
	keptBytes, trimBytes = 8 << 20, 1 << 20
	pageBytes            = 64 << 10
	// sharedKeyBytes bounds the keys that are sent to every shard of a transaction.
	sharedKeyBytes = 4 << 10
)

// EntryFor returns what a shard is to keep of a transaction. That is nil unless it writes both there and elsewhere.
func EntryFor(shard api.ShardID, whole *api.TrailEntry) *api.TrailEntry {
	own, size := 0, 0
	for _, w := range whole.GetWrites() {
		if size += len(w.Key); w.Shard == shard {
			own++
		}
	}
	if own == 0 || own == len(whole.Writes) {
		return nil
	} else if size <= sharedKeyBytes {
		return whole
	}
	entry := whole.CloneVT()
	for _, w := range entry.Writes {
		if w.Shard != shard {
			w.Key = nil
		}
	}
	return entry
}

// Rows is the first byte of the keys of a trail's rows. The rest is how many bytes of entries came before.
type Rows byte

func (r Rows) key(at uint64) []byte { return binary.BigEndian.AppendUint64([]byte{byte(r)}, at) }

// Append adds an entry to a trail, and returns its new end.
func (r Rows) Append(space kv.Space, end uint64, entry *api.TrailEntry) uint64 {
	row := wire.Encode(entry)
	space.Set(r.key(end), row)
	next := end + uint64(len(row))
	if next > keptBytes && next/trimBytes != end/trimBytes {
		space.DeleteRange(r.key(0), r.key(next-keptBytes))
	}
	return next
}

// Read returns a page of a trail.
func (r Rows) Read(space kv.Reader, from uint64) *api.TrailReply {
	return r.read(space, from, pageBytes)
}

func (r Rows) read(space kv.Reader, from uint64, bytes int) *api.TrailReply {
	page, size := &api.TrailReply{Next: from}, 0
	space.Scan(r.key(from), []byte{byte(r) + 1}, false, func(key, value []byte) bool {
		at, entry := binary.BigEndian.Uint64(key[1:]), &api.TrailEntry{}
		wire.MustDecode(entry, slices.Clone(value))
		page.Trimmed = page.Trimmed || at != page.Next
		page.Entries, page.Next, size = append(page.Entries, entry), at+uint64(len(value)), size+len(value)
		return size < bytes
	})
	return page
}

// LastMs returns the time of a trail's last entry, or 0 if it has none.
func (r Rows) LastMs(space kv.Reader) int64 {
	var last api.TrailEntry
	space.Scan(r.key(0), []byte{byte(r) + 1}, true, func(_, value []byte) bool {
		wire.MustDecode(&last, slices.Clone(value))
		return false
	})
	return last.TimeMs
}
