package dispatch

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestWhatALinkIsOwedAgreesWithAMap(t *testing.T) {
	var o owed
	want, last, rng := map[uint64]waiter{}, uint64(0), rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		if rng.IntN(3) == 0 {
			last++
			w := []waiter{{id: last, call: &call{}}, {id: last, inquiry: &inquiry{}}}[rng.IntN(2)]
			want[last] = w
			o.add(w)
		} else {
			id := last - min(rng.Uint64N(12), last) // A node may answer with any id, such as 0.
			if got := o.take(id); got != want[id] {
				t.Fatalf("id %d gives %v, want %v", id, got, want[id])
			}
			delete(want, id)
		}
		got, calls := map[uint64]waiter{}, 0
		for w := range o.all() {
			if got[w.id] = w; w.call != nil {
				calls++
			}
		}
		if !maps.Equal(got, want) || o.calls != calls || o.inquiries != len(want)-calls {
			t.Fatalf("it has %v, and counts %d and %d; want %v", got, o.calls, o.inquiries, want)
		}
	}
}
