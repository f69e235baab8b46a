package pebblekv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestStretchesOfRisingKeysSettleLikeAnyOtherWrites(t *testing.T) {
	for seed := range uint64(300) {
		rng, p, want := rand.New(rand.NewPCG(seed, 0)), &pending{}, map[string]string{}
		for stretch := range 1 + rng.IntN(20) {
			key := rng.IntN(1000)
			for range 1 << rng.IntN(10) {
				key += 1 + rng.IntN(3)
				name, value := fmt.Sprintf("%05d", key), fmt.Sprint(stretch)
				p.set([]byte(name), []byte(value))
				want[name] = value
			}
			if rng.IntN(5) == 0 {
				p.settle()
			}
		}
		p.settle()
		same := func(w write, key string) bool { return string(p.key(w)) == key && string(p.value(w)) == want[key] }
		if !slices.EqualFunc(p.writes, slices.Sorted(maps.Keys(want)), same) {
			t.Fatalf("seed %d: the %d settled writes are not the last ones of %d keys, in order", seed, len(p.writes), len(want))
		}
	}
}
