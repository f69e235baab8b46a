package native

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestOpenRequestsAreFoundAsInAMap(t *testing.T) {
	var open openRequests
	var all []*request
	want, random := map[uint64]*request{}, rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		if at := random.IntN(60); at >= len(all) {
			r := &request{id: random.Uint64N(100)}
			open.add(r)
			all, want[r.id] = append(all, r), r
		} else {
			r := all[at]
			if open.remove(r); want[r.id] == r {
				delete(want, r.id)
			}
			all = slices.Delete(all, at, at+1)
		}
		if id := random.Uint64N(100); open.find(id) != want[id] {
			t.Fatalf("request %d: got %p, want %p", id, open.find(id), want[id])
		}
	}
}
