package pebblekv

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Holding the writer's lock is what a stalled write to Pebble does.
func TestASpaceGoesOnWhilePebbleIsStalled(t *testing.T) {
	const rows = 100
	e, rng := uncompacted(t), rand.New(rand.NewPCG(1, 1))
	s, live := e.Space(1), make([]bool, rows)
	for round := 0; round < 10 && !t.Failed(); round++ {
		e.queue.writing.Lock()
		for range maxQueuedCommits - 1 {
			for range 1 + rng.IntN([]int{4, 4, 4, 2 * maxInserted}[rng.IntN(4)]) {
				n := rng.IntN(rows)
				if live[n] = rng.IntN(2) == 0; live[n] {
					s.Set(rowKey(n), []byte{1})
				} else {
					s.Delete(rowKey(n))
				}
			}
			if lo := rng.IntN(4 * rows); lo < rows-10 {
				s.DeleteRange(rowKey(lo), rowKey(lo+10))
				clear(live[lo : lo+10])
			}
			if rng.IntN(4) > 0 {
				s.Commit()
			}
			lo := rng.IntN(rows)
			found := readRows(s, lo, rows, rng.IntN(2) == 0, rows)
			for n := lo; n < rows; n++ {
				if slices.Contains(found, n) != live[n] || (s.Get(rowKey(n)) != nil) != live[n] {
					t.Errorf("row %d is not as it was last written", n)
				}
			}
		}
		e.queue.writing.Unlock()
		e.drain()
	}
}

func TestTheQueueKeepsToItsBounds(t *testing.T) {
	e := uncompacted(t)
	e.crew.Stop()
	s := e.Space(1)
	for _, size := range []int{1, int(e.queue.limit / 8)} {
		for n := range 2 * min(maxQueuedCommits, int(e.queue.limit)/size) {
			s.Set(rowKey(n), make([]byte, size))
			if s.Commit(); len(e.queue.list) > maxQueuedCommits || e.queue.bytes.Load() > e.queue.limit {
				t.Fatalf("%d commits of %d bytes wait", len(e.queue.list), e.queue.bytes.Load())
			}
		}
	}
}
