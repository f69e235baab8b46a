package snapshot

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
)

// guessing divides a state at keys that it may not have, and is far off in its sizes.
type guessing struct {
	kv.Snapshot
	rng *rand.Rand
}

func (g guessing) KeyAfter(key []byte, size int) []byte {
	if g.rng.IntN(4) == 0 {
		return append(bytes.Clone(key), 1)
	}
	return g.Snapshot.KeyAfter(key, size<<g.rng.IntN(6)/4)
}

func TestSeveralReadersLeaveNoGapWhereverTheEngineDividesAState(t *testing.T) {
	for seed := range uint64(200) {
		rng, engine := rand.New(rand.NewPCG(seed, 0)), memkv.New()
		state := engine.Space(1)
		for n := range rng.IntN(3000) {
			state.Set(fmt.Appendf(nil, "%05d", n), bytes.Repeat([]byte{'v'}, 1+rng.IntN(1<<rng.IntN(9))))
		}
		state.Commit()
		site, batch := &Site{ChunkBytes: 256, Readers: 1 + rng.IntN(4)}, 2+rng.IntN(40)
		src := source{state: guessing{state.Snapshot(), rng}, heldThrough: fmt.Appendf(nil, "%05d", rng.IntN(2000))}
		var read []string
		var end []byte
		for last := false; !last; {
			chunks := src.read(site, batch)
			if len(chunks) > 2*batch {
				t.Fatalf("seed %d: a batch of %d has %d chunks", seed, batch, len(chunks))
			}
			for _, o := range chunks {
				blocks := o.Blocks
				if o.digests() {
					blocks = o.withheld
				}
				if last || len(blocks) > blocksPerChunk || o.digests() != (bytes.Compare(end, src.heldThrough) < 0 && !o.Last) {
					t.Fatalf("seed %d: the chunk from %q has %d blocks, digests %v, and follows the last %v", seed, end, len(blocks), o.digests(), last)
				}
				for _, b := range blocks {
					if !bytes.Equal(b.Start, end) || b.End != nil && bytes.Compare(b.End, end) <= 0 {
						t.Fatalf("seed %d: the block [%q, %q) follows %q", seed, b.Start, b.End, end)
					}
					for key, value := range kv.Table(b.Pairs).All {
						read = append(read, string(key)+"="+string(value))
					}
					end = b.End
				}
				last = o.Last
			}
		}
		if !slices.Equal(read, dump(state)) {
			t.Fatalf("seed %d: %d pairs were read, of %d", seed, len(read), len(dump(state)))
		}
	}
}
