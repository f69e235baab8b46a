package schema

import (
	"crypto/sha256"
	"encoding/binary"
)

// FollowerDigest is what the catalog shows of the number that a follower's writes bear. Every client can read that, so it
// must not give the number away. It is never 0.
func FollowerDigest(secret uint64) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(make([]byte, 0, 8), secret))
	return binary.BigEndian.Uint64(sum[:]) | 1
}
