package pebblekv

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

func rowKey(n int) []byte { return binary.BigEndian.AppendUint32([]byte{'e'}, uint32(n)) }

func readRows(r kv.Reader, lo, hi int, reverse bool, limit int) (rows []int) {
	r.Scan(rowKey(lo), rowKey(hi), reverse, func(key, _ []byte) bool {
		rows = append(rows, int(binary.BigEndian.Uint32(key[1:])))
		return len(rows) < limit
	})
	return rows
}

func uncompacted(t testing.TB) *Engine {
	e, err := open(Config{FS: vfs.NewMem(), Dir: "state"}, func(o *pebble.Options) { o.DisableAutomaticCompactions = true })
	must(t, err)
	t.Cleanup(func() { must(t, e.Close()) })
	return e
}

// Rows come and go in long runs and one by one, so that holes form, adjoin, and have keys fall in them and on their bounds.
func TestHolesHideNoKey(t *testing.T) {
	const rows = 3000
	e, rng := uncompacted(t), rand.New(rand.NewPCG(1, 1))
	e.crew.Stop() // The test says when runs are merged and flushed.
	s, live := e.Space(1).(*space), make([]bool, rows)
	var others sync.WaitGroup
	defer others.Wait()
	for step := range 600 {
		lo, set := rng.IntN(rows), rng.IntN(3) == 0
		if list := s.holes.list; len(list) > 0 && rng.IntN(2) == 0 {
			h := list[rng.IntN(len(list))]
			if bound := [][]byte{h.lower, h.upper}[rng.IntN(2)]; len(bound) >= prefixBytes+5 {
				lo = int(binary.BigEndian.Uint32(bound[prefixBytes+1:]))
			}
		}
		for n := range min(1+rng.IntN([]int{1, 1, 50, 1500}[rng.IntN(4)]), rows-lo) {
			if live[lo+n] = set; set {
				s.Set(rowKey(lo+n), []byte{1})
			} else {
				s.Delete(rowKey(lo + n))
			}
			if n%100 == 99 && step%2 == 0 {
				s.Commit()
			}
		}
		if rng.IntN(3) == 0 {
			e.buffers.mergeAll()
		}
		if step%7 == 0 {
			e.sweepAsked()
		}
		reader := kv.Reader(s)
		if rng.IntN(4) > 0 {
			if s.Commit(); rng.IntN(4) == 0 {
				reader = s.Prefetch()
			}
		}
		if step%100 == 99 {
			e.Flush()
			committed := s.Prefetch()
			others.Go(func() { readRows(committed, 0, rows, false, rows) })
		}
		lo, hi, reverse, limit := rng.IntN(rows/2), rows-rng.IntN(rows/2), rng.IntN(2) == 0, 1+rng.IntN(rows)
		var want []int
		for n := lo; n < hi; n++ {
			if live[n] {
				want = append(want, n)
			}
		}
		if reverse {
			slices.Reverse(want)
		}
		if got := readRows(reader, lo, hi, reverse, limit); !slices.Equal(got, want[:min(limit, len(want))]) {
			t.Fatalf("step %d: a scan of [%d, %d) finds %d rows of %d", step, lo, hi, len(got), min(limit, len(want)))
		}
	}
	if s.holes.found < 50 {
		t.Errorf("only %d holes were found", s.holes.found)
	}
}

// stepsAcross counts the deleted keys that a scan steps over to find the first row of a range.
func stepsAcross(s *space, lo, hi int, reverse bool) (steps int) {
	r, _ := storedRange(s.id, rowKey(lo), rowKey(hi))
	c := &cursor{view: &s.view, rest: r, reverse: reverse, addHole: s.holes.add}
	c.it = iterator{engine: s.engine, runs: s.buffer.runs(), reverse: reverse, pass: func(key []byte) bool {
		steps++
		return c.pass(key)
	}}
	defer c.close()
	c.first()
	return steps
}

func TestNoScanStepsOverKeysThatWereDeletedInAnyOrder(t *testing.T) {
	t.Parallel()
	const rows = 60_000
	for shape := range 4 {
		reverse, order := shape&1 > 0, rand.New(rand.NewPCG(1, 1)).Perm(rows)
		if shape&2 > 0 {
			slices.Sort(order)
		}
		s := uncompacted(t).Space(1).(*space)
		s.engine.crew.Stop()
		for _, write := range []func([]byte){func(key []byte) { s.Set(key, []byte{1}) }, s.Delete} {
			for n := range rows {
				if write(rowKey(order[n])); n%100 == 99 {
					s.Commit()
					if s.engine.buffers.mergeAll(); n%25_000 == 24_999 {
						s.engine.Flush()
					}
					s.engine.sweepAsked()
				}
			}
		}
		// A key is one step, or two if Pebble has it under the runs' deletion.
		if steps := stepsAcross(s, 0, rows, reverse); steps > 2*(sweepEvery+400) {
			t.Errorf("the first scan takes %d steps", steps)
		}
		s.Set(rowKey(rows/2), []byte{1})
		s.Commit()
		if steps := stepsAcross(s, 0, rows, reverse); steps > 2*(maxHoleKeys+minHoleKeys) {
			t.Errorf("after a row has come back, a scan takes %d steps", steps)
		}
	}
}

// A key is committed in a range after a sweep has found that empty, and before it has made a hole of it.
func TestASweepHidesNoKeyThatOvertakesIt(t *testing.T) {
	const rows = 4 * maxHoleKeys
	for _, others := range []int{0, maxFilled} {
		e := uncompacted(t)
		e.crew.Stop()
		s := e.Space(1).(*space)
		for n := range rows {
			s.Delete(rowKey(n))
		}
		s.Commit()
		all, _ := storedRange(s.id, nil, nil)
		s.sweepStep(all, false, sync.OnceFunc(func() {
			for n := range others {
				s.Set(binary.BigEndian.AppendUint32([]byte{'a'}, uint32(n)), []byte{1})
			}
			s.Set(rowKey(rows/2), []byte{1})
			s.Commit()
		}))
		if len(readRows(s, 0, rows, false, rows)) != 1 {
			t.Errorf("behind %d other keys, the row is hidden", others)
		}
	}
}

func TestHolesKeepToTheirMemory(t *testing.T) {
	var h holes
	for n := range 50_000 {
		h.add(keyRange{rowKey(2 * n), rowKey(2*n + 1)}, minHoleKeys)
	}
	if len(h.list)*h.list[0].bytes() != h.bytes || h.bytes > maxHolesBytes || h.list[len(h.list)-1].age != h.found {
		t.Errorf("%d holes take %d bytes", len(h.list), h.bytes)
	}
}
