package locks

import (
	"math/rand/v2"
	"testing"
)

// The number of lines rises past fewLines and falls to none, again and again.
func TestAKeyIsFoundHoweverManyOthersAreLatched(t *testing.T) {
	var table Table
	var guards [3 * fewLines]Guard
	random := rand.New(rand.NewPCG(1, 2))
	for i := range guards {
		guards[i].Key = make([]byte, 1+2*i)
	}
	for step := range 10_000 {
		if g := &guards[random.IntN(len(guards))]; step/200%2 == 0 && random.IntN(3) > 0 {
			table.TryAcquire(g)
		} else {
			table.Release(g)
		}
		for i := range guards {
			if g := &guards[i]; (table.First(g.Key) == g) != g.Holds() {
				t.Fatalf("step %d: key %d has %p at its front, among %d lines", step, i, table.First(g.Key), len(table.lines))
			}
		}
	}
}
