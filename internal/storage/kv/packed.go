package kv

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
)

// PackedTable is a Table that is compressed, for the network and the Raft log. An empty one stays empty.
type PackedTable []byte

// The options are right, so neither can fail. A table is one frame that states its size, and the log has its own checksums.
var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(1<<20), zstd.WithSingleSegment(true))
		return e
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
		return d
	})
)

// Pack shares no memory with the table.
func (t Table) Pack() PackedTable {
	if len(t) == 0 {
		return nil
	}
	buffer := bufpool.Pool.Get(len(t))
	defer bufpool.Pool.Put(buffer)
	return bytes.Clone(packer().EncodeAll(t, (*buffer)[:0]))
}

// Unpack lends the table to a function, unless it is empty.
func (p PackedTable) Unpack(use func(Table)) {
	if len(p) == 0 {
		return
	}
	var frame zstd.Header
	_ = frame.Decode(p) // DecodeAll has the same error.
	buffer := bufpool.Pool.Get(int(frame.FrameContentSize))
	defer bufpool.Pool.Put(buffer)
	table, err := unpacker().DecodeAll(p, (*buffer)[:0])
	if err != nil {
		panic(fmt.Errorf("unpacking a table: %w", err))
	}
	use(table)
}
