package dispatch

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// scanCursor is a place in a scan. It names a hash and not a shard, so that it can outlive a split. Encoded, it is
//
//	format (1) | table (4) | start (8) | after (any) | CRC-32 of all that, and of any index or segment (4)
//
// In the second format the identity of an index's rows (8) comes before after.
// The third also has a census's cursor, with its length, between those two. The fourth is laid out as the second,
// and is that of an index's scan which reads the table.
// The cursor of a whole table is just as data format 3 has it, so the cursors of that format still hold.
type scanCursor struct {
	table api.TableID
	// start is the first hash of the span that has been reached, and after is the last key examined there.
	start uint64
	after []byte
	// rows identifies the definition of an index that has shards of its own, or is 0. It is encoded only if namesRows
	// is set, since a node of data format 4 could not read it.
	rows      uint64
	namesRows bool
	// shape identifies the fields of those rows from data format 7, and is encoded by an exclusive or with rows.
	shape uint64
	// inTable is the place that a census has reached. It counts the rows beyond start and after.
	inTable []byte
	// readsTable says that start and after are places in the table, from whose records the index's rows are made.
	readsTable bool
}

const (
	scanCursorFormat   = 1
	indexCursorFormat  = 2
	censusCursorFormat = 3
	tableCursorFormat  = 4
	scanCursorHead     = 1 + 4 + 8
)

// fits reports whether an index, whose rows have some identity, still has them in the places that the scan began with.
// A cursor of data format 4 names none. It is then from before any normalization, which waits for format 5.
func (at *scanCursor) fits(index *api.Index, rows uint64) bool {
	return at.table == 0 || at.rows == rows || at.rows == 0 && !index.NormalizedLater
}

// fitsShape is fits for a cursor of any format.
func (at *scanCursor) fitsShape(index *api.Index, x *schema.Index) bool {
	rows := x.RowsIdentity()
	return at.fits(index, rows) || at.rows == rows^x.ShapeIdentity()
}

func scanChecksum(req *api.ScanRequest, body []byte) uint32 {
	sum := crc32.ChecksumIEEE(body)
	if req.Index == "" && req.Segments <= 1 {
		return sum
	}
	return crc32.Update(sum, crc32.IEEETable, fmt.Append(nil, req.Index, " ", req.Segment, max(req.Segments, 1)))
}

func (at *scanCursor) encode(req *api.ScanRequest) []byte {
	b := binary.BigEndian.AppendUint32([]byte{scanCursorFormat}, uint32(at.table))
	switch b = binary.BigEndian.AppendUint64(b, at.start); {
	case len(at.inTable) > 0:
		b[0] = censusCursorFormat
		b = append(protowire.AppendBytes(binary.BigEndian.AppendUint64(b, at.rows^at.shape), at.inTable), at.after...)
	case at.readsTable:
		b[0] = tableCursorFormat
		b = append(binary.BigEndian.AppendUint64(b, at.rows^at.shape), at.after...)
	case at.namesRows:
		b[0] = indexCursorFormat
		b = append(binary.BigEndian.AppendUint64(b, at.rows^at.shape), at.after...)
	default:
		b = append(b, at.after...)
	}
	return binary.BigEndian.AppendUint32(b, scanChecksum(req, b))
}

func (at *scanCursor) parse(req *api.ScanRequest) error {
	b, end := req.Cursor, len(req.Cursor)-crc32.Size
	if len(b) == 0 {
		return nil
	}
	head, ofTotal := scanCursorHead, req.Count && req.Limit == 0 && req.Index != ""
	if b[0] != scanCursorFormat {
		head += 8
	}
	at.readsTable = b[0] == tableCursorFormat && req.Index != "" && !req.Duplicates
	known := at.readsTable || b[0] == scanCursorFormat || b[0] == indexCursorFormat || b[0] == censusCursorFormat && ofTotal
	if end < head || !known || scanChecksum(req, b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return damagedScanCursor()
	}
	at.table, at.start = api.TableID(binary.BigEndian.Uint32(b[1:])), binary.BigEndian.Uint64(b[5:])
	if at.namesRows = b[0] != scanCursorFormat; at.namesRows {
		at.rows = binary.BigEndian.Uint64(b[scanCursorHead:])
	}
	if at.after = b[head:end]; b[0] == censusCursorFormat {
		inTable, size := protowire.ConsumeBytes(at.after)
		if size < 0 {
			return damagedScanCursor()
		}
		at.inTable, at.after = inTable, at.after[size:]
	}
	return nil
}

func damagedScanCursor() error {
	return api.Errorf(api.Error_INVALID, "the cursor is damaged, or belongs to a scan of another index or segment; "+
		"pass it on just as a scan returned it")
}
