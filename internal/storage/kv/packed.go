package kv

import (
	"bytes"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
)

// PackedTable is a Table that is compressed as one block, for the network and the Raft log. An empty one stays empty.
type PackedTable []byte

// Pack shares no memory with the table.
func (t Table) Pack() PackedTable {
	if len(t) == 0 {
		return nil
	}
	buffer := bufpool.Pool.Get(s2.MaxEncodedLen(len(t)))
	defer bufpool.Pool.Put(buffer)
	return bytes.Clone(s2.Encode(*buffer, t))
}

// Unpack lends the table to a function, unless it is empty.
func (p PackedTable) Unpack(use func(Table)) {
	if len(p) == 0 {
		return
	}
	size, _ := s2.DecodedLen(p) // Decode has the same error.
	buffer := bufpool.Pool.Get(size)
	defer bufpool.Pool.Put(buffer)
	table, err := s2.Decode(*buffer, p)
	if err != nil {
		panic(fmt.Errorf("unpacking a table: %w", err))
	}
	use(table)
}
