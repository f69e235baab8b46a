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

// A page that follows a write to its value finds that write pending.
func TestAPendingWriteDoesNotMakeAPrefetchedScanAgain(t *testing.T) {
	t.Parallel()
	e := uncompacted(t)
	s := e.Space(1)
	for n := range 4 {
		s.Set(rowKey(n), []byte{1})
	}
	s.Commit()
	e.Flush()
	p := s.Prefetch()
	readRows(p, 0, 10, true, 10)
	s.Set(rowKey(4), []byte{1})
	s.Delete(rowKey(2))
	s.(*space).base = nil // Any read of Pebble now panics.
	p.Use(func() {
		if rows := readRows(s, 0, 10, true, 10); !slices.Equal(rows, []int{4, 3, 1, 0}) {
			t.Errorf("the scan found %v", rows)
		}
	})
}
