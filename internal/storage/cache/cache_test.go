package cache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestAValueIsNeverStaleAndNeverChanges(t *testing.T) {
	const size = 8 * pageBytes
	rng, cache := rand.New(rand.NewPCG(1, 1)), New(func() int { return size })
	latest, hits := map[string][]byte{}, 0
	var lent, copied [][]byte
	for i := range 100_000 {
		key := fmt.Append(nil, rng.IntN(500))
		switch rng.IntN(8) {
		case 0:
			cache.Forget(key)
			delete(latest, string(key))
		case 1, 2:
			// Some are empty, and some too large to keep.
			latest[string(key)] = bytes.Repeat(fmt.Append(nil, i), rng.IntN(1<<rng.IntN(11)))
			cache.Set(key, latest[string(key)])
		default:
			got, ok := cache.Get(key)
			if !ok {
				continue
			}
			if want, set := latest[string(key)]; !set || !bytes.Equal(got, want) {
				t.Fatalf("step %d: key %s has a value that was replaced", i, key)
			}
			lent, copied, hits = append(lent, got), append(copied, bytes.Clone(got)), hits+1
		}
		if held := (len(cache.young.pages) + len(cache.old.pages)) * pageBytes; held > size {
			t.Fatalf("it holds %d bytes, and may hold %d", held, size)
		}
	}
	if hits < 10_000 {
		t.Errorf("only %d reads hit", hits)
	}
	for i := range lent {
		if !bytes.Equal(lent[i], copied[i]) {
			t.Fatal("a value changed after Get returned it")
		}
	}
}

func TestAKeyInUseOutlivesAStreamOfOthers(t *testing.T) {
	cache := New(func() int { return 4 * pageBytes })
	cache.Set([]byte("hot"), nil)
	for i := range 10_000 {
		cache.Set(fmt.Append(nil, i), make([]byte, 100))
		if _, ok := cache.Get([]byte("hot")); !ok {
			t.Fatalf("it was forgotten after %d others", i)
		}
	}
}

func TestOnlyALargeCacheKeepsRecordsOfSeveralKilobytes(t *testing.T) {
	for size, want := range map[int]bool{256 << 10: false, 8 << 20: true} {
		cache := New(func() int { return size })
		for _, length := range []int{2100, 15_000} {
			value := bytes.Repeat([]byte{1}, length)
			cache.Set([]byte("key"), value)
			if got, ok := cache.Get([]byte("key")); ok != want || ok && !bytes.Equal(got, value) {
				t.Errorf("a cache of %d bytes returns %d of %d", size, len(got), length)
			}
		}
	}
}
