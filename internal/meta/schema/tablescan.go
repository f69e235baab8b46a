package schema

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/record"
)

// An exact scan of an index reads its table, where no record moves, and makes the index's rows from the records.
// The place of such a row is its record's key. With `each` its element follows, so that a page can end inside a record.

// PlaceInTable returns the place of an entry in such a scan.
func (x *Index) PlaceInTable(entryKey []byte) []byte {
	if x.each < 0 {
		return x.RecordKey(entryKey)
	}
	return slices.Concat(x.RecordKey(entryKey), x.elementOf(entryKey))
}

// AppendEndOfRecord appends a place that none of a record's rows lies beyond, and that precedes the next record.
func (x *Index) AppendEndOfRecord(dst, recordKey []byte) []byte {
	if x.each < 0 {
		return append(dst, recordKey...)
	}
	return append(append(dst, recordKey...), endOfValue)
}

// RowsInTable returns those of a record's entries that lie beyond the cursor of such a plan, in order. They have their places for keys.
func (x *Index) RowsInTable(p *Plan, doc record.Doc, recordKey []byte) []Entry {
	entries, _ := x.Entries(doc, recordKey) // An unindexable record has no entry.
	for i, e := range entries {
		entries[i] = Entry{Key: x.PlaceInTable(e.Key), Fields: e.Fields}
	}
	return slices.DeleteFunc(entries, func(e Entry) bool { return bytes.Compare(e.Key, p.start.key) <= 0 })
}

// TableScanPlan checks one base shard's part of such a scan. The plan's range is one of the table's own order.
func (x *Index) TableScanPlan(table *Index, s *api.ScanRequest) (*Plan, error) {
	key := keys.Prefix(s.Cursor, len(x.recordKey))
	inTable := s.CloneVT()
	inTable.Cursor = key
	p, err := table.ScanPlan(inTable)
	if err != nil {
		return nil, err
	}
	if element := s.Cursor[len(key):]; len(element) > 0 && element[0] != endOfValue && bytes.Compare(key, p.Hi) < 0 {
		p.Lo = key
	}
	p.start.key, p.Whole = s.Cursor, s.Full || x.def.Unique
	return p, nil
}
