package shard

import (
	"encoding/binary"
	"io"
)

// Hasher adds a machine's keys to a checksum. It is given them in order, off the lane, and
// returns how many bytes each counts for. That decides where a span ends, so it must be
// 0 for a key that another replica need not have, whatever its value. Such keys have a first byte of their own.
type Hasher func(key, value []byte) (size int)

// HashAsStored is Machine.Checksum for a machine whose replicas hold the very same bytes.
func HashAsStored(sum io.Writer, state []byte) Hasher {
	var lengths [8]byte
	add := func(key, value []byte) int {
		binary.BigEndian.PutUint32(lengths[:], uint32(len(key)))
		binary.BigEndian.PutUint32(lengths[4:], uint32(len(value)))
		for _, part := range [...][]byte{lengths[:], key, value} {
			_, _ = sum.Write(part) // A hash never fails.
		}
		return len(key) + len(value)
	}
	add(nil, state)
	return add
}
