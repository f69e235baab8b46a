package pebblekv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// Writes are made, committed and flushed before, during and after a prefetch, which may read more or less than is then needed.
func TestAPrefetchChangesNoRead(t *testing.T) {
	t.Parallel()
	const rows = 40
	e, rng := uncompacted(t), rand.New(rand.NewPCG(1, 1))
	e.crew.Stop() // The test says when runs are merged and flushed.
	s := e.Space(1)
	change := func() {
		for range rng.IntN(4) {
			switch n := rng.IntN(rows); rng.IntN(12) {
			case 0, 1, 2, 3:
				s.Set(rowKey(n), slices.Repeat(fmt.Append(nil, rng.Int()), 1+rng.IntN(20)/19*maxPrefetchedBytes/40))
			case 4:
				s.Delete(rowKey(n))
			case 5:
				s.DeleteRange(rowKey(n), rowKey(n+2))
			case 6, 7, 8:
				s.Commit()
			case 9:
				if rng.IntN(16) == 0 {
					e.Flush()
				}
			default:
				e.buffers.mergeAll()
			}
		}
	}
	spared := 0
	for step := range 2000 {
		lo, reverse := rng.IntN(rows), rng.IntN(2) == 0
		hi := lo + rng.IntN(10)
		read := func(r kv.Reader, limit int) (found []string) {
			r.Scan(rowKey(lo), rowKey(hi), reverse, func(key, value []byte) bool {
				found = append(found, string(key)+string(value))
				return len(found) < limit
			})
			return append(found, string(r.Get(rowKey(lo))))
		}
		p := s.Prefetch()
		change()
		read(p, 1+rng.IntN(10))
		change()
		if step%10 == 0 {
			lo, hi, reverse = lo+rng.IntN(2), hi+rng.IntN(2), rng.IntN(2) == 0
		}
		limit := 1 + rng.IntN(10)
		want := read(s, limit)
		p.Use(func() {
			if !slices.Equal(read(s, limit), want) {
				t.Fatalf("step %d: [%d, %d) reads differently", step, lo, hi)
			}
		})
		if p.(*prefetch).current() {
			spared++
		}
	}
	if spared < 400 {
		t.Errorf("only %d prefetches were of use", spared)
	}
}
