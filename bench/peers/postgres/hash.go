package postgres

import (
	"encoding/binary"
	"math/bits"
)

// hashID gives what the server's hashint8 gives for a number that is not negative.
func hashID(id int64) int32 {
	return hashBytes(binary.LittleEndian.AppendUint32(make([]byte, 0, 4), uint32(id)^uint32(id>>32)))
}

// hashBytes gives what a little-endian server's hashtext gives. That is Jenkins's lookup3, but
// with another seed and another last block, so no library's lookup3 agrees with it.
func hashBytes(key []byte) int32 {
	const blockBytes = 12
	seed := 0x9e3779b9 + 3923095 + uint32(len(key))
	state := [3]uint32{seed, seed, seed}
	add := func(block []byte) {
		for i := range state {
			state[i] += binary.LittleEndian.Uint32(block[4*i:])
		}
	}
	for ; len(key) >= blockBytes; key = key[blockBytes:] {
		add(key)
		for i, turn := range [...]int{4, 6, 8, 16, 19, 4} {
			this, next, last := &state[i%3], state[(i+1)%3], &state[(i+2)%3]
			*this = (*this - *last) ^ bits.RotateLeft32(*last, turn)
			*last += next
		}
	}
	var block [blockBytes]byte // Its ninth byte stays empty.
	copy(block[9:], key[copy(block[:8], key):])
	add(block[:])
	for i, turn := range [...]int{14, 11, 25, 16, 4, 14, 24} {
		this, last := &state[(i+2)%3], state[(i+1)%3]
		*this = (*this ^ last) - bits.RotateLeft32(last, turn)
	}
	return int32(state[2])
}
