// Package captured reads the changes that a base shard keeps for a change feed or a backup. base/capture.go writes
// them, and tells how they get their commit times.
//
// Each change is one row, whose value is a wire.StoredChange. Its key is
//
//	Prefix, the commit time (8 bytes), the record's key, the record's hash (8 bytes)
//
// Nothing here knows the shard's state or its leader, so a Reader or a Drop can work off the lane.
package captured

import (
	"encoding/binary"
)

// Prefix is the first byte of the rows' keys.
const Prefix = 'f'

const timeBytes, hashBytes = 8, 8

// AppendKey appends the key of a change's row. The record's key is in it so that several records of one partition can
// change at one time.
func AppendKey(dst []byte, timeUs int64, key []byte, hash uint64) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, Prefix), uint64(timeUs))
	return binary.BigEndian.AppendUint64(append(dst, key...), hash)
}

// KeyAt returns the key that precedes the rows of a commit time, and follows those of earlier ones.
func KeyAt(timeUs int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{Prefix}, uint64(timeUs))
}

func recordKeyOfRow(key []byte) []byte { return key[1+timeBytes : len(key)-hashBytes] }

func timeOfRow(key []byte) int64 { return int64(binary.BigEndian.Uint64(key[1:])) }

func hashOfRow(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-hashBytes:]) }
