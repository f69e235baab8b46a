package schema

import (
	"encoding/binary"
	"encoding/hex"
)

// A request id may be any bytes. One that our clients draw is timestamped:
//
//	0xFF, the time in microseconds (7 bytes), 5 random bytes, "LL1"
//
// Such ids rise, and sort above all text, so a shard seldom needs a read to know
// that one is new. And it can remember which of them it has forgotten as a few
// spans of time. No answer depends on the time being right.
const (
	timestampedBytes = 16
	timestampedFirst = 0xFF
	timestampedLast  = "LL1"
)

// TimestampedID makes a request id. It uses 40 bits of random.
func TimestampedID(micros, random uint64) []byte {
	id := binary.BigEndian.AppendUint64(make([]byte, 0, timestampedBytes), timestampedFirst<<56|micros)
	id = binary.BigEndian.AppendUint64(id, random<<24)
	copy(id[timestampedBytes-len(timestampedLast):], timestampedLast)
	return id
}

// Timestamp returns the time in a canonical request id, if it has one.
func Timestamp(id []byte) (micros uint64, ok bool) {
	if len(id) != timestampedBytes || id[0] != timestampedFirst || string(id[timestampedBytes-len(timestampedLast):]) != timestampedLast {
		return 0, false
	}
	return binary.BigEndian.Uint64(id) &^ (timestampedFirst << 56), true
}

// CanonicalID returns a request id as it is, unless it is a timestamped one in hexadecimal, as JSON carries it.
func CanonicalID(id []byte) []byte {
	if len(id) != hex.EncodedLen(timestampedBytes) || id[0]|0x20 != 'f' {
		return id
	}
	decoded, _ := hex.AppendDecode(nil, id) // What is not hexadecimal comes out too short.
	if _, ok := Timestamp(decoded); ok {
		return decoded
	}
	return id
}
