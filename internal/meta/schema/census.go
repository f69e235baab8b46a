package schema

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/ledgerline/ledgerline/record"
)

// A census counts an index's rows by reading its table. It takes longer than to read the index, but a record never moves in its
// table's order, so the pages of a census add up exactly however long it takes. As text, a query's place in one is base64 of:
//
//	format (1 byte) | length (2) | Lo | length (2) | Hi | the cursor in the table | checksum (4)
//
// It has the range because the first call may have narrowed that, by `after` or by a page's cursor. If the census ends a
// walk, it has the second format, in which that page's cursor follows Hi, with its length. So has one that has yet to
// begin after some row, from data format 7 on. In that place it has afterMark, which no cursor begins with, and the row.
const censusFormat, walkCensusFormat, afterMark = 2, 3, 0

// CensusPlace is how far a query's census has come.
type CensusPlace struct {
	// InTable is a cursor of the table, or empty at the beginning.
	InTable []byte
	// Walk, unless empty, is the cursor of the page after which the census counts. If the walk is exact, no row may cross it until the census ends.
	Walk string
	// After, unless empty, is the query's `after`, for a caller who turns out to be unable to scan. It does not go with a Walk.
	After []byte
}

// CensusPaths returns the paths of a record that RowsOf and Tally need.
func (p *Plan) CensusPaths() []string {
	def := p.index.def
	paths := slices.Concat(p.index.recordKey, def.Partition, def.Sort, p.Sum)
	for _, term := range p.index.where {
		paths = append(paths, p.index.names[term.at])
	}
	return slices.Compact(slices.Sorted(slices.Values(paths)))
}

// RowsOf returns how many entries a record has in the plan's range and span. It does not apply the filter.
func (p *Plan) RowsOf(doc record.Doc) (rows uint64) {
	key, _ := appendFields(nil, p.index.recordKey, doc, exactText) // A stored record has its key.
	entries, _ := p.index.Entries(doc, key)                        // An unindexable one has no entry.
	for _, e := range entries {
		if inRange(e.Key, p.Lo, p.Hi) && p.Spans(e.Key) {
			rows++
		}
	}
	return rows
}

// Reaches reports whether the owner of a unique value lies beyond the place at which the page begins.
func (p *Plan) Reaches(owner record.Doc) bool { return p.start.key == nil || p.RowsOf(owner) > 0 }

// IsCensusCursor tells the cursor of a census from that of a page.
func IsCensusCursor(text string) bool {
	b, _ := cursorEncoding.DecodeString(text)
	return len(b) > 0 && (b[0] == censusFormat || b[0] == walkCensusFormat)
}

// CensusCursor returns the cursor that goes on with the query's census.
func (p *Plan) CensusCursor(at CensusPlace) string {
	b, parts := []byte{censusFormat}, [][]byte{p.Lo, p.Hi}
	if at.Walk != "" {
		b[0], parts = walkCensusFormat, append(parts, []byte(at.Walk))
	} else if len(at.After) > 0 && len(at.After) < math.MaxUint16 {
		b[0], parts = walkCensusFormat, append(parts, append([]byte{afterMark}, at.After...))
	}
	for _, part := range parts {
		b = append(binary.BigEndian.AppendUint16(b, uint16(len(part))), part...)
	}
	b = append(b, at.InTable...)
	return cursorEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, p.checksum(b)))
}

// ResumeCensus gives the plan the range of a census, and returns its place.
func (p *Plan) ResumeCensus(text string) (CensusPlace, error) {
	b, err := cursorEncoding.DecodeString(text)
	if err != nil || !p.isSealed(b) {
		return CensusPlace{}, damagedCursor()
	}
	var walk []byte
	parts := []*[]byte{&p.Lo, &p.Hi}
	if b[0] == walkCensusFormat {
		parts = append(parts, &walk)
	}
	b = b[1 : len(b)-checksumSize]
	for _, part := range parts {
		if len(b) < 2 || len(b) < 2+int(binary.BigEndian.Uint16(b)) {
			return CensusPlace{}, damagedCursor()
		}
		next := 2 + int(binary.BigEndian.Uint16(b))
		*part, b = b[2:next], b[next:]
	}
	if len(walk) > 0 && walk[0] == afterMark {
		if record.Check(walk[1:]) != nil {
			return CensusPlace{}, damagedCursor()
		}
		return CensusPlace{InTable: b, After: walk[1:]}, nil
	}
	return CensusPlace{InTable: b, Walk: string(walk)}, nil
}
