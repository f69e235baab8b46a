package backup

import (
	"math/rand/v2"
	"testing"
)

func TestRingsAreTheVerticesThatReachEachOtherAndFollowThoseThatTheyReach(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		n := 1 + random.IntN(12)
		edges, reaches := make([][]int, n), map[[2]int]bool{}
		for range random.IntN(2 * n) {
			from, to := random.IntN(n), random.IntN(n)
			edges[from], reaches[[2]int{from, to}] = append(edges[from], to), true
		}
		for via := range n {
			reaches[[2]int{via, via}] = true
			for pair := range n * n {
				if a, b := pair/n, pair%n; reaches[[2]int{a, via}] && reaches[[2]int{via, b}] {
					reaches[[2]int{a, b}] = true
				}
			}
		}
		place := map[int]int{}
		for at, ring := range rings(edges) {
			for _, v := range ring {
				place[v] = at
			}
		}
		for pair := range n * n {
			a, b := pair/n, pair%n
			there, back := reaches[[2]int{a, b}], reaches[[2]int{b, a}]
			if len(place) != n || (place[a] == place[b]) != (there && back) || there && place[a] < place[b] {
				t.Fatalf("seed %d: the rings of %v are %v", seed, edges, rings(edges))
			}
		}
	}
}
