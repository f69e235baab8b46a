package schema

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// cursor names a gap between two rows of a query, and the side of it on which the page lies. So a page and its
// neighbour meet in one gap, and no row falls between them, whatever is written meanwhile.
type cursor struct {
	// The gap is just after this entry's key, in the query's order, or just before it.
	key    []byte
	before bool
	// back says that the page ends at the gap. Otherwise it begins there.
	back  bool
	stamp Stamp
}

// As text, a cursor is unpadded URL-safe base64 of:
//
//	format and flags (1 byte) | perhaps a Stamp | the entry's key, less the value | checksum (4)
//
// The checksum also covers the index's rows, the value and the query's order, so a cursor from another query looks
// damaged. Before data format 7 it covers only the partition and the sort of the index. Data format 3 has only the cursors without flags, and format 4 none with a stamp.
// That has no flag, since the programs of 0.1.0 tell a cursor's direction by its whole first byte.
const (
	cursorFormat = 1
	beforeFlag   = 1 << 6
	backFlag     = 1 << 7
	checksumSize = 4
)

var cursorEncoding = base64.RawURLEncoding.Strict()

// GoesBack reports whether a cursor leads to an earlier page.
func GoesBack(text string) bool {
	b, _ := cursorEncoding.DecodeString(text)
	return len(b) > 0 && b[0]&^beforeFlag == cursorFormat|backFlag
}

// Cursor returns the cursor that resumes the query after an entry.
func (p *Plan) Cursor(lastEntryKey []byte) string { return p.encode(cursor{key: lastEntryKey}) }

// Finish takes a query's page with its rows as they were read, and the key after which more may be read, or nil.
// It gives the page its cursors, and puts the rows in the query's order.
func (p *Plan) Finish(page *api.QueryReply, end []byte, stamp Stamp) {
	onward := cursor{key: end, before: p.start.back, back: p.start.back, stamp: stamp}
	returning := cursor{key: p.start.key, before: p.start.before, back: !p.start.back, stamp: stamp}
	if len(stamp.Checked) > 0 {
		onward.stamp.crossed, returning.stamp.crossed = p.parts(onward, stamp.Checked), p.parts(returning, stamp.Checked)
	}
	page.Cursor, page.PreviousCursor = p.encode(onward), p.encode(returning)
	if p.start.back {
		page.Cursor, page.PreviousCursor = page.PreviousCursor, page.Cursor
		slices.Reverse(page.Records)
		slices.Reverse(page.Versions)
	}
}

// above returns the lowest key that lies above the gap, in a query of some order.
func (c *cursor) above(descending bool) []byte {
	if c.before == descending {
		return append(slices.Clip(c.key), 0)
	}
	return c.key
}

func (p *Plan) queryDescends() bool { return p.Descending != p.start.back }

// parts reports whether some span has keys on both sides of a cursor's gap.
func (p *Plan) parts(c cursor, spans KeySpans) bool {
	above := c.above(p.queryDescends())
	return slices.ContainsFunc(spans, func(s KeySpan) bool { return bytes.Compare(s.Lo, above) < 0 && bytes.Compare(above, s.Hi) <= 0 })
}

// encode returns "" for a cursor that has no key.
func (p *Plan) encode(c cursor) string {
	if c.key == nil {
		return ""
	}
	b := append(make([]byte, 0, scratchBytes), cursorFormat)
	b = append(c.stamp.appendTo(b), c.key[len(p.Value):]...)
	if c.before {
		b[0] |= beforeFlag
	}
	if c.back {
		b[0] |= backFlag
	}
	return cursorEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, p.checksum(b)))
}

func (p *Plan) checksum(body []byte) uint32 {
	if version.Has(p.Format, version.OwnCursors) {
		return p.checksumFrom(p.index.rows, body)
	}
	return p.checksumFrom(p.index.identity, body)
}

// isSealed reports whether a cursor of any data format ends in its checksum.
func (p *Plan) isSealed(b []byte) bool {
	end := len(b) - checksumSize
	if end < 1 {
		return false
	}
	sum := binary.BigEndian.Uint32(b[end:])
	return sum == p.checksumFrom(p.index.rows, b[:end]) || sum == p.checksumFrom(p.index.identity, b[:end])
}

func (p *Plan) checksumFrom(seed uint64, body []byte) uint32 {
	if p.queryDescends() {
		seed = ^seed
	}
	var h xxhash.Digest
	h.ResetWithSeed(seed)
	_, _ = h.Write(p.Value)
	_, _ = h.Write(body)
	return uint32(h.Sum64())
}

// resume narrows the plan to one side of a cursor's gap, and has it read away from that.
func (p *Plan) resume(text string) error {
	p.wholeLo, p.wholeHi = p.Lo, p.Hi
	if text == "" {
		return nil
	}
	b, err := cursorEncoding.DecodeString(text)
	if err != nil || !p.isSealed(b) || b[0]&^(beforeFlag|backFlag) != cursorFormat {
		return damagedCursor()
	}
	stamp, key, ok := CutStamp(b[1 : len(b)-checksumSize])
	if !ok || len(key) >= p.index.maxKeyBytes {
		return damagedCursor()
	}
	c := cursor{key: slices.Concat(p.Value, key), before: b[0]&beforeFlag != 0, back: b[0]&backFlag != 0, stamp: stamp}
	if c.back && p.count {
		return invalid("a count cannot go back: count with a range instead of the previous cursor")
	}
	above := c.above(p.Descending)
	p.start, p.resumes, p.Descending = c, true, p.Descending != c.back
	if p.Descending && bytes.Compare(above, p.Hi) < 0 {
		p.Hi = above
	}
	if !p.Descending && bytes.Compare(above, p.Lo) > 0 {
		p.Lo = above
	}
	return nil
}

func damagedCursor() error {
	return invalid("the cursor is damaged, or belongs to a query with another index, match or order: " +
		"pass it on exactly as the last page returned it")
}

// RowAt returns the key and the indexed fields of the entry after which a page's cursor goes on.
func (x *Index) RowAt(q *api.QueryRequest, text string) (row record.Doc, _ error) {
	p, err := x.Plan(&api.QueryRequest{Match: q.Match, Descending: q.Descending, Cursor: text})
	if err != nil {
		return nil, err
	}
	values, err := keys.Decode(p.start.key)
	names := slices.Concat(x.def.Partition, x.def.Sort, x.recordKey)
	if err != nil || len(values) != len(names) {
		return nil, damagedCursor()
	}
	for i, name := range slices.Backward(names) { // The record's key comes last, and has its text unfolded.
		if _, has := row.Get(name); !has {
			row = row.With(name, values[i])
		}
	}
	return row, nil
}
