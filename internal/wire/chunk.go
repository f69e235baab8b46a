package wire

import (
	"encoding/binary"

	"github.com/ledgerline/ledgerline/api"
)

// A chunk has hundreds of entries, and four replicas handle each. As messages they would be most of a build's garbage.
//
//	version (varint) | where the record's key begins (varint) | the key's length (varint) | key | fields

// AppendChunkEntry encodes a put, with the version of its record.
func AppendChunkEntry(dst []byte, put *Mutation) []byte {
	dst = binary.AppendUvarint(dst, uint64(put.Version))
	dst = binary.AppendUvarint(dst, uint64(put.RecordAt))
	dst = binary.AppendUvarint(dst, uint64(len(put.Key)))
	return append(append(dst, put.Key...), put.Fields...)
}

// ReadChunkEntry fills in a put, which then shares the entry's bytes.
func ReadChunkEntry(put *Mutation, entry []byte) {
	next := func() uint64 {
		n, size := binary.Uvarint(entry)
		entry = entry[size:]
		return n
	}
	put.Version, put.RecordAt = api.LSN(next()), uint32(next())
	length := next()
	put.Key, put.Fields = entry[:length:length], entry[length:]
}
