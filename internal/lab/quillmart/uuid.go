package quillmart

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/ledgerline/ledgerline/record"
)

// With Size.UUIDs an order is stored under the text of a UUID. That falls anywhere among the others, as a random one
// does, but its order's id can be read back from it. Its first half is a hash of the id, which also masks the second.

const uuidBytes = 36

// uuidParts are the bytes at which each group of a UUID's digits begins.
var uuidParts = [...]int{0, 4, 6, 8, 10, 16}

func orderKey(id int64, uuid bool) record.Value {
	if !uuid {
		return record.Int(id)
	}
	var raw [16]byte
	mask := scramble(uint64(id))
	binary.BigEndian.PutUint64(raw[:], mask)
	binary.BigEndian.PutUint64(raw[8:], mask^uint64(id))
	text := make([]byte, 0, uuidBytes+1)
	for i, end := range uuidParts[1:] {
		text = append(hex.AppendEncode(text, raw[uuidParts[i]:end]), '-')
	}
	return record.Text(string(text[:uuidBytes]))
}

// orderID returns 0 for a value that is no order's key.
func orderID(key record.Value) (id int64, uuid bool) {
	if id, isInt := key.Int(); isInt || len(key.Raw()) != uuidBytes {
		return id, false
	}
	var raw [16]byte
	for i, end := range uuidParts[1:] {
		if _, err := hex.Decode(raw[uuidParts[i]:], key.Raw()[2*uuidParts[i]+i:2*end+i]); err != nil {
			return 0, false
		}
	}
	return int64(binary.BigEndian.Uint64(raw[:]) ^ binary.BigEndian.Uint64(raw[8:])), true
}
