// Package layout knows how a base shard's records lie in its space, and reads them from there.
//
// A record has up to three rows, whose keys are the record's after a prefix. The first has the record as it was last
// stored whole. A small change to a large record leaves that as it is, and stores a patch from it to the present
// record. A delete on a full disk leaves both, and adds a tombstone that hides them.
package layout

import (
	"bytes"

	"github.com/ledgerline/ledgerline/internal/shard/base/patch"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The first byte of the keys of a record's rows.
const (
	PatchPrefix     = 'p'
	RecordPrefix    = 'r'
	TombstonePrefix = 't'
)

// SliceRows is how many rows a job in the background reads in one go. A thread that keeps its CPU for longer makes
// lookups wait.
const SliceRows = 512

// Reader reads records without the shard's machine, and so on any goroutine. Its space must not change meanwhile:
// a patch fits only the row that it was made for, and a later write may replace both.
type Reader struct {
	Space kv.Reader
	// These say that some record may have a patch, or a tombstone. If none has, a read is saved.
	Patches, Tombstones bool
}

// ReaderOf is for a caller that does not know the shard's counts of patches and tombstones, as one off the lane.
func ReaderOf(space kv.Reader) Reader { return Reader{Space: space, Patches: true, Tombstones: true} }

// Scan stops before a key, unless that is nil. It visits a hidden record as one that is absent,
// with version 0, so that the caller can bound its work however many there are.
func (r Reader) Scan(from, before []byte, visit func(key []byte, stored *wire.Stored) bool) {
	var stored wire.Stored
	end := []byte{RecordPrefix + 1}
	if before != nil {
		end = append([]byte{RecordPrefix}, before...)
	}
	patches := rowCursor{space: r.Space, prefix: PatchPrefix, atEnd: !r.Patches}
	tombstones := rowCursor{space: r.Space, prefix: TombstonePrefix, atEnd: !r.Tombstones}
	r.Space.Scan(append([]byte{RecordPrefix}, from...), end, false, func(key, value []byte) bool {
		if stored = (wire.Stored{}); tombstones.find(key[1:]) != nil {
			return visit(key[1:], &stored)
		}
		if wire.MustReread(&stored, value); stored.Patchable {
			ApplyPatch(&stored, patches.find(key[1:]))
		}
		return visit(key[1:], &stored)
	})
}

// Decode makes a record of a row that a scan has found. One that a tombstone hides gets version 0.
func (r Reader) Decode(stored *wire.Stored, key, row []byte) {
	*stored = wire.Stored{}
	if r.Tombstones && r.Space.Get(append([]byte{TombstonePrefix}, key...)) != nil {
		return
	}
	wire.MustReread(stored, row)
	if stored.Patchable && r.Patches {
		ApplyPatch(stored, r.Space.Get(append([]byte{PatchPrefix}, key...)))
	}
}

// ApplyPatch brings a record up to date by its patch's row, if there is one, and then returns what it was.
func ApplyPatch(stored *wire.Stored, row []byte) (unpatched []byte) {
	if len(row) == 0 {
		return nil
	}
	unpatched, *stored = stored.Record, wire.Stored{}
	wire.MustReread(stored, row)
	stored.Record = patch.Patch(stored.Record).Apply(make([]byte, 0, len(unpatched)+len(stored.Record)), unpatched)
	return unpatched
}

// readAheadBytes is about how much of the patches or tombstones a scan reads at a time.
const readAheadBytes = 8 << 10

// rowCursor follows a scan of the records through their patches or tombstones, which is far cheaper than a read for each.
type rowCursor struct {
	space  kv.Reader
	prefix byte
	ahead  []sideRow
	atEnd  bool
}

type sideRow struct{ key, value []byte }

// find takes rising keys, and returns each one's row, or nil.
func (c *rowCursor) find(key []byte) []byte {
	for len(c.ahead) > 0 && bytes.Compare(c.ahead[0].key, key) < 0 {
		c.ahead = c.ahead[1:]
	}
	if len(c.ahead) == 0 && !c.atEnd {
		read := 0
		c.space.Scan(append([]byte{c.prefix}, key...), []byte{c.prefix + 1}, false, func(key, value []byte) bool {
			c.ahead, read = append(c.ahead, sideRow{bytes.Clone(key[1:]), bytes.Clone(value)}), read+len(key)+len(value)
			return read < readAheadBytes
		})
		c.atEnd = read < readAheadBytes
	}
	if len(c.ahead) > 0 && bytes.Equal(c.ahead[0].key, key) {
		return c.ahead[0].value
	}
	return nil
}
