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

func dump(r kv.Reader) (pairs []string) {
	r.Scan(nil, nil, false, func(key, value []byte) bool {
		pairs = append(pairs, string(key)+"="+string(value))
		return true
	})
	return pairs
}

func TestReplacingTheBlocksThatDifferMakesAnExactCopy(t *testing.T) {
	const keys = 3000
	for _, changes := range []int{0, 10, 10 * keys} {
		rng, engine, site := rand.New(rand.NewPCG(1, uint64(changes))), memkv.New(), &Site{ChunkBytes: 8 << 10}
		state, copied := engine.Space(1), &partialCopy{space: 2, filler: engine.Fill(2)}
		transfer := func() (sent int) {
			state.Commit()
			copied.resume()
			for from, more := []byte(nil), true; more; more = from != nil {
				chunk := site.readChunks(state, from, nil, []byte{0xff}, 1)[0]
				blocks := chunk.Blocks
				if chunk.digests() {
					blocks = chunk.withheld
				}
				differing := ^uint64(0)
				if bytes.Compare(from, copied.heldThrough) < 0 {
					differing = copied.take(engine, digestsOf(blocks))
				}
				for i, b := range blocks {
					if from = b.End; differing&(1<<i) != 0 {
						copied.take(engine, blocks[i:i+1])
						sent++
					}
				}
			}
			copied.filler.Flush()
			return sent
		}
		key := func(n int) []byte { return fmt.Appendf(nil, "%05d", n) }
		for n := range keys {
			state.Set(key(2*n+50), []byte("first"))
		}
		transfer()
		for range changes {
			if k := key(rng.IntN(2*keys + 100)); rng.IntN(2) == 0 {
				state.Delete(k)
			} else {
				state.Set(k, fmt.Append(nil, rng.Int()))
			}
		}
		if sent := transfer(); sent > changes {
			t.Errorf("%d blocks were sent again for %d changes", sent, changes)
		}
		if !slices.Equal(dump(state), dump(engine.Space(2))) {
			t.Errorf("after %d changes the copy differs", changes)
		}
	}
}
