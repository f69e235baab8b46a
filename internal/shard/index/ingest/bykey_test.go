package ingest

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestEachKeysLastMutationComesInOrderAndTheFirstFewTakeNoSort(t *testing.T) {
	const page = 50
	rng := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 2, 3, 10, 100, 20_000} {
		comparisons, last := 0, map[string]*wire.Mutation{}
		changes := byKey{compare: func(a, b []byte) int {
			comparisons++
			return bytes.Compare(a, b)
		}}
		for range count {
			n := rng.IntN(count)
			change := &wire.Mutation{Key: []byte{byte(n >> 8), byte(n)}}
			last[string(change.Key)] = change
			changes.add(change)
		}
		changes.arrange()
		for i, key := range slices.Sorted(maps.Keys(last)) {
			if changes.empty() || string(changes.nextKey()) != key || changes.take() != last[key] {
				t.Fatalf("of %d mutations, that of key %d is wrong", count, i)
			}
			if i == page && comparisons > 2*count+100*page {
				t.Errorf("a page among %d mutations takes %d comparisons", count, comparisons)
			}
		}
		if !changes.empty() {
			t.Errorf("of %d mutations, some come twice", count)
		}
	}
}
