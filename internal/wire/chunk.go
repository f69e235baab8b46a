package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
)

// A chunk has hundreds of entries, and four replicas handle each. As messages they would be most of a build's garbage.
// So an entry is plain bytes:
//
//	version (varint) | where the record's key begins (varint) | the key's length (varint) | key | fields
//
// From data format 4 on they are also packed: each is put behind its length, and all are compressed as one block.
// Neighbours repeat the names of their fields and much of their keys, so the network and the three Raft logs then carry
// as little as two fifths of the bytes, and nobody looks at an entry before it is applied. See journal/indexes/backfill.md.

// ChunkBuilder gathers the entries of one chunk after another in the same memory.
type ChunkBuilder struct {
	// encoded has the entries in the order added.
	encoded []byte
	places  []entryPlace
}

// entryPlace is where an entry, and the key within it, lie among the encoded ones.
type entryPlace struct{ at, keyAt, keyEnd, end uint32 }

// Add copies a put, whose version is that of its record.
func (b *ChunkBuilder) Add(put *Mutation) {
	at := len(b.encoded)
	dst := binary.AppendUvarint(b.encoded, uint64(put.Version))
	dst = binary.AppendUvarint(dst, uint64(put.RecordAt))
	dst = binary.AppendUvarint(dst, uint64(len(put.Key)))
	keyAt, keyEnd := len(dst), len(dst)+len(put.Key)
	b.encoded = append(append(dst, put.Key...), put.Fields...)
	b.places = append(b.places, entryPlace{uint32(at), uint32(keyAt), uint32(keyEnd), uint32(len(b.encoded))})
}

// Len returns how many entries have been added.
func (b *ChunkBuilder) Len() int { return len(b.places) }

// Bytes returns their size.
func (b *ChunkBuilder) Bytes() int { return len(b.encoded) }

// Reset forgets them.
func (b *ChunkBuilder) Reset() { b.encoded, b.places = b.encoded[:0], b.places[:0] }

// Chunk returns the entries in key order, which spares each of three replicas the sorting.
// The result shares no memory with the builder.
func (b *ChunkBuilder) Chunk() *Chunk {
	slices.SortFunc(b.places, func(x, y entryPlace) int {
		return bytes.Compare(b.encoded[x.keyAt:x.keyEnd], b.encoded[y.keyAt:y.keyEnd])
	})
	room := len(b.encoded) + binary.MaxVarintLen32*len(b.places)
	plain, compressed := bufpool.Pool.Get(room), bufpool.Pool.Get(s2.MaxEncodedLen(room))
	defer bufpool.Pool.Put(plain)
	defer bufpool.Pool.Put(compressed)
	sorted := (*plain)[:0]
	for _, p := range b.places {
		sorted = protowire.AppendBytes(sorted, b.encoded[p.at:p.end])
	}
	return &Chunk{Packed: bytes.Clone(s2.Encode(*compressed, sorted))}
}

// UnpackedSize returns about how many bytes applying a chunk stores.
func (c *Chunk) UnpackedSize() int {
	size, _ := s2.DecodedLen(c.Packed) // It is 0 if nothing is packed.
	return max(size, c.SizeVT())
}

// Puts yields a chunk's entries in key order. Each put, and all that it points to, is valid only during its turn.
func (c *Chunk) Puts(yield func(*Mutation) bool) {
	var put Mutation
	for _, entry := range c.Entries {
		if readChunkEntry(&put, entry); !yield(&put) {
			return
		}
	}
	if len(c.Packed) == 0 {
		return
	}
	buffer := bufpool.Pool.Get(c.UnpackedSize())
	defer bufpool.Pool.Put(buffer)
	if invariant.On {
		defer clear(*buffer)
	}
	rest, err := s2.Decode(*buffer, c.Packed)
	if err != nil {
		panic(fmt.Errorf("unpacking a chunk: %w", err))
	}
	for len(rest) > 0 {
		entry, size := protowire.ConsumeBytes(rest)
		if readChunkEntry(&put, entry); !yield(&put) {
			return
		}
		rest = rest[size:]
	}
}

func readChunkEntry(put *Mutation, entry []byte) {
	next := func() uint64 {
		n, size := binary.Uvarint(entry)
		entry = entry[size:]
		return n
	}
	put.Version, put.RecordAt = api.LSN(next()), uint32(next())
	length := next()
	put.Key, put.Fields = entry[:length:length], entry[length:]
}
