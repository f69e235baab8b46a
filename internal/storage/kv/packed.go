package kv

import (
	"bytes"
	"fmt"
	"os"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
)

// PackedTable is a Table, compressed.
type PackedTable []byte

var pack = os.Getenv("LL_PACK")

// The options are right, so neither can fail.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
		return d
	})
)

// Pack shares no memory with the table.
func (t Table) Pack() PackedTable {
	if len(t) == 0 || pack == "none" {
		return bytes.Clone(t)
	}
	buffer := bufpool.Pool.Get(s2.MaxEncodedLen(len(t)))
	defer bufpool.Pool.Put(buffer)
	if pack == "zstd" {
		return bytes.Clone(encoder().EncodeAll(t, (*buffer)[:0]))
	}
	return bytes.Clone(s2.Encode(*buffer, t))
}

// Unpack lends the table to a function.
func (p PackedTable) Unpack(use func(Table)) {
	if len(p) == 0 || pack == "none" {
		use(Table(p))
		return
	}
	size, _ := s2.DecodedLen(p)
	if pack == "zstd" {
		size = 1 << 20
	}
	buffer := bufpool.Pool.Get(size)
	defer bufpool.Pool.Put(buffer)
	var table []byte
	var err error
	if pack == "zstd" {
		table, err = decoder().DecodeAll(p, (*buffer)[:0])
	} else {
		table, err = s2.Decode(*buffer, p)
	}
	if err != nil {
		panic(fmt.Errorf("unpacking a table: %w", err))
	}
	use(table)
}
