package base

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Every row that a commit writes belongs to one record, and follows it into a child. The change log, the timelines and the definition stay behind.

// copiedPrefixes begin the keys of those rows. They are in order.
var copiedPrefixes = []byte{capturedPrefix, idempotencyPrefix, packPrefix, patchPrefix, recordPrefix, tombstonePrefix, undoPrefix, localPrefix}

// tabledPrefixes are those of the rows that a child gets as a sorted table: most of a shard's, and none whose key changes on the way.
var tabledPrefixes = []byte{patchPrefix, recordPrefix, tombstonePrefix, localPrefix}

// epochBytes is the size of the epoch's number, which follows the prefix in the keys of results and undo records.
const epochBytes = 4

// hashOfRow returns the hash that places the record of a row.
func hashOfRow(table *api.Table, key []byte) uint64 {
	switch key[0] {
	case recordPrefix, patchPrefix, tombstonePrefix:
		return schema.RecordHash(table, key[1:])
	case idempotencyPrefix, capturedPrefix:
		return binary.BigEndian.Uint64(key[len(key)-keyHashBytes:])
	case undoPrefix:
		return schema.RecordHash(table, key[1+epochBytes:len(key)-8])
	case localPrefix: // An entry begins with its record's partition.
		return schema.Hash(keys.Prefix(key[2:], cmp.Or(int(table.PartitionFields), len(table.Key))))
	}
	panic(fmt.Sprintf("a commit has written a row of kind %q, which no split would copy", key[0]))
}

// rowForChild moves a row from its parent's epochs to the child's first. Each parent
// numbers its epochs in its own way, and to keep a result for longer is always safe. It takes the value over.
func rowForChild(key, value []byte, from *wire.Copy) *wire.Row {
	row := &wire.Row{Key: bytes.Clone(key), Value: valueForChild(key, value, from)}
	if key[0] == idempotencyPrefix || key[0] == undoPrefix {
		clear(row.Key[1 : 1+epochBytes])
	}
	return row
}

// valueForChild returns the value itself unless that has to change.
func valueForChild(key, value []byte, from *wire.Copy) []byte {
	switch key[0] {
	case idempotencyPrefix:
		var result wire.IdempotencyRecord
		if wire.MustReread(&result, value); len(value) > 0 && result.Shard == 0 {
			result.Shard = from.Parent // A retry gets the very token that the first try got.
			return wire.Encode(&result)
		}
	case tombstonePrefix:
		var t wire.Tombstone
		if wire.MustReread(&t, value); len(value) > 0 {
			t.UndoBeforeEpoch = 1 // With 0 the row could be empty, which would mean that it has gone.
			return wire.Encode(&t)
		}
	case recordPrefix, patchPrefix:
		var stored wire.Stored
		wire.MustReread(&stored, value)
		before := uint64(0)
		if stored.UndoBeforeEpoch > from.Epoch {
			before = 1
		}
		if stored.UndoBeforeEpoch != before {
			stored.UndoBeforeEpoch = before
			return wire.Encode(&stored)
		}
	}
	return value
}

// packForChild is rowForChild for a pack, which has the results of many records. It returns a pack of
// those whose records have hashes from first to last, or nil if there are none.
func packForChild(p pack, first, last uint64, from *wire.Copy) *wire.Row {
	var theirs pack
	for one := range p.all() {
		if hash := binary.BigEndian.Uint64(one.request[len(one.request)-keyHashBytes:]); first <= hash && hash <= last {
			var result wire.IdempotencyRecord
			wire.MustReread(&result, one.result)
			result.Shard = cmp.Or(result.Shard, from.Parent)
			theirs = theirs.with(one.request, &result)
		}
	}
	if theirs == nil {
		return nil
	}
	return &wire.Row{Key: theirs.key(nil, 0), Value: theirs}
}

// countRow keeps a child's counters, as a row comes (1) or goes (-1).
func (m *machine) countRow(key []byte, change int) {
	switch key[0] {
	case recordPrefix:
		m.state.Rows += uint64(change)
		if bytes.Compare(key[1:], m.state.LastKey) > 0 {
			m.state.LastKey = key[1:]
		}
	case patchPrefix:
		m.state.Patches += uint64(change)
	case tombstonePrefix:
		m.state.Tombstones += uint64(change)
		m.state.Rows -= uint64(change) // The row that it hides is no record.
	case idempotencyPrefix:
		m.newestEpoch().Records += uint64(change)
	}
}
