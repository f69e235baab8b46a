package pebblekv

import (
"github.com/ledgerline/ledgerline/internal/sys/xx"
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// A lookup in an index scans the entries of one value. Bloom filters know only whole keys, so such a scan would read
// a block in every level, although few levels have anything of that value. Each block's line in its table's index
// therefore lists a fingerprint of every prefix in the block, and a scan within one prefix passes over the blocks that
// lack it. The list depends on keys alone, so a block that only deletes an entry is read like any other.
//
// The lists are one of Pebble's block properties. A table without them is read in full, and a version of Ledgerline
// that does not know them ignores them, so they need no new data format. journal/storage/cold-reads.md has the measurements.

const (
	// prefixProperty is stored in the tables. It must change if prefixOf or fingerprintOf ever does.
	prefixProperty   = "ledgerline.prefixes"
	fingerprintBytes = 2
)

// prefixOf returns a stored key up to the end of its first value, or nil if it is not in the family kv.ByValue.
func prefixOf(key []byte) []byte {
	if len(key) <= familyBytes || key[prefixBytes] != kv.ByValue {
		return nil
	}
	return key[:familyBytes+len(keys.Prefix(key[familyBytes:], 1))]
}

// A fingerprint stands for a prefix. As a filter, it passes the blocks that may have a key with that prefix.
type fingerprint uint16

func fingerprintOf(prefix []byte) fingerprint { return fingerprint(xxhash.Sum64(prefix)) }

// filtersFor returns the filter for a range whose keys all have one prefix, and otherwise none.
func filtersFor(r keyRange) []pebble.BlockPropertyFilter {
	// If the bound ends in the middle of a value, the added byte becomes part of the prefix, which the bound then lacks.
	prefix := prefixOf(append(slices.Clip(r.lower), 0))
	if nof || prefix == nil || !bytes.HasPrefix(r.lower, prefix) || bytes.Compare(r.upper, keys.PrefixEnd(prefix)) > 0 {
		return nil
	}
	// Pebble appends a filter of its own for each table, and would allocate if there were no room.
	return append(make([]pebble.BlockPropertyFilter, 0, 2), fingerprintOf(prefix))
}

func (fingerprint) Name() string { return prefixProperty }

func (f fingerprint) Intersects(list []byte) (bool, error) {
	for ; len(list) >= fingerprintBytes; list = list[fingerprintBytes:] {
		if fingerprint(binary.LittleEndian.Uint16(list)) == f {
			return true, nil
		}
	}
	return len(list) > 0, nil // That is the byte of anyPrefix.
}

func (f fingerprint) SyntheticSuffixIntersects(list, _ []byte) (bool, error) {
	return f.Intersects(list)
}

// anyPrefix is the property of whole tables and of their indexes' parts. Pebble keeps a table's properties in memory
// for as long as it is open, outside the block cache, so a list for each would take memory without a bound.
const anyPrefix = "*"

// A prefixCollector makes the lists of one table.
type prefixCollector struct {
	list []byte // of the block that is being written
	last fingerprint
}

func newPrefixCollector() pebble.BlockPropertyCollector { return &prefixCollector{} }

func (*prefixCollector) Name() string { return prefixProperty }

func (c *prefixCollector) AddPointKey(key sstable.InternalKey, _ []byte) error {
	if prefix := prefixOf(key.UserKey); prefix != nil {
		if f := fingerprintOf(prefix); len(c.list) == 0 || f != c.last {
			c.list, c.last = binary.LittleEndian.AppendUint16(c.list, uint16(f)), f
		}
	}
	return nil
}

func (c *prefixCollector) FinishDataBlock(dst []byte) ([]byte, error) {
	dst, c.list = append(dst, c.list...), c.list[:0]
	return dst, nil
}

func (*prefixCollector) FinishIndexBlock(dst []byte) ([]byte, error) {
	return append(dst, anyPrefix...), nil
}

func (*prefixCollector) FinishTable(dst []byte) ([]byte, error) {
	return append(dst, anyPrefix...), nil
}

func (*prefixCollector) AddPrevDataBlockToIndexBlock()   {}
func (*prefixCollector) AddRangeKeys(sstable.Span) error { return nil }
func (*prefixCollector) SupportsSuffixReplacement() bool { return false }

func (*prefixCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

var _ = xx.N
var nof = xx.N("NOFILTER",0)==1