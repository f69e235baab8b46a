package dispatch

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/ledgerline/ledgerline/api"
)

// scanCursor is a place in a scan. It names a hash and not a shard, so that it can outlive a split. Encoded, it is
//
//	format (1) | table (4) | start (8) | after (any) | CRC-32 of all that, and of any index or segment (4)
//
// The cursor of a whole table is just as data format 3 has it, so nodes of both releases can go on from each other's.
type scanCursor struct {
	table api.TableID
	// start is the first hash of the span that has been reached, and after is the last key examined there.
	start uint64
	after []byte
}

const (
	scanCursorFormat = 1
	scanCursorHead   = 1 + 4 + 8
)

func scanChecksum(req *api.ScanRequest, body []byte) uint32 {
	sum := crc32.ChecksumIEEE(body)
	if req.Index == "" && req.Segments <= 1 {
		return sum
	}
	return crc32.Update(sum, crc32.IEEETable, fmt.Append(nil, req.Index, " ", req.Segment, max(req.Segments, 1)))
}

func (at *scanCursor) encode(req *api.ScanRequest) []byte {
	b := binary.BigEndian.AppendUint32([]byte{scanCursorFormat}, uint32(at.table))
	b = append(binary.BigEndian.AppendUint64(b, at.start), at.after...)
	return binary.BigEndian.AppendUint32(b, scanChecksum(req, b))
}

func (at *scanCursor) parse(req *api.ScanRequest) error {
	b, end := req.Cursor, len(req.Cursor)-crc32.Size
	if len(b) == 0 {
		return nil
	}
	if end < scanCursorHead || b[0] != scanCursorFormat || scanChecksum(req, b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return api.Errorf(api.Error_INVALID, "the cursor is damaged, or belongs to a scan of another index or segment; "+
			"pass it on just as a scan returned it")
	}
	at.table, at.start = api.TableID(binary.BigEndian.Uint32(b[1:])), binary.BigEndian.Uint64(b[5:])
	at.after = b[scanCursorHead:end]
	return nil
}
