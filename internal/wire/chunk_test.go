package wire

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestAChunkHasItsEntriesInKeyOrderAndOutlastsItsBuilder(t *testing.T) {
	const entries = 300
	putOf := func(n int) *Mutation {
		return &Mutation{Key: fmt.Appendf(nil, "open%06d", n), RecordAt: 4, Version: api.LSN(n) << 20, Fields: make([]byte, n)}
	}
	for _, packed := range []bool{false, true} {
		var b ChunkBuilder
		for _, n := range rand.Perm(entries) {
			b.Add(putOf(n))
		}
		chunk, size := b.Chunk(), b.Bytes()
		b.Reset()
		b.Add(&Mutation{Key: make([]byte, size)})
		b.Chunk()
		if !packed { // That is how a log of data format 3 has it.
			chunk = &Chunk{}
			for n := range entries {
				var one ChunkBuilder
				one.Add(putOf(n))
				chunk.Entries = append(chunk.Entries, one.encoded)
			}
		}
		n := 0
		for put := range chunk.Puts {
			if !put.EqualVT(putOf(n)) {
				t.Fatalf("packed %v: entry %d is %v", packed, n, put)
			}
			n++
		}
		if n != entries || chunk.UnpackedSize() < size || (chunk.SizeVT() < size/2) != packed {
			t.Errorf("packed %v: %d entries of %d bytes take %d, and count for %d", packed, n, size, chunk.SizeVT(), chunk.UnpackedSize())
		}
	}
}
