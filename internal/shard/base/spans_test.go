package base

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestSpansStayFewAndHoldAllThatWasAdded(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var spans []*wire.TimeSpan
		var added []int64
		for range 60 {
			first := rng.Int64N(200 * spanGap)
			last := first + rng.Int64N(10*spanGap)>>rng.IntN(30)
			spans, added = addSpan(spans, first, last), append(added, first, (first+last)/2, last)
			for _, millis := range added {
				if len(spans) > maxSpans || !spansHold(spans, millis) {
					t.Fatalf("%v are too many, or lack %d", spans, millis)
				}
			}
		}
	}
}
