package wire

import (
	"math/rand/v2"
	"testing"
)

func TestSpansStayFewAndHoldAllThatWasAdded(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var spans []*TimeSpan
		var added []uint64
		for range 60 {
			first := rng.Uint64N(200 * spanGap)
			last := first + rng.Uint64N(10*spanGap)>>rng.IntN(30)
			spans, added = AddSpan(spans, first, last), append(added, first, (first+last)/2, last)
			for _, micros := range added {
				if len(spans) > maxSpans || !SpansHold(spans, micros) {
					t.Fatalf("%v are too many, or lack %d", spans, micros)
				}
			}
		}
	}
}
