package schema

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSpansCoverEveryMoveAndNothingElseWhileThereIsRoom(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var spans KeySpans
		var moved [256]bool // by the gap below a key
		for n := range 3 * maxSpans {
			from := 3 + rng.IntN(250)
			to := from + rng.IntN(5) - 2
			spans = spans.With([]byte{byte(from)}, []byte{byte(to)})
			for gap := min(from, to) + 1; gap <= max(from, to); gap++ {
				moved[gap] = true
			}
			for gap := range moved {
				covered := slices.ContainsFunc(spans, func(s KeySpan) bool { return int(s.Lo[0]) < gap && gap <= int(s.Hi[0]) })
				if covered != moved[gap] && (!covered || n < maxSpans) || len(spans) > maxSpans {
					t.Fatalf("after %d moves, gap %d is covered: %v, by %v", n+1, gap, covered, spans)
				}
			}
		}
	}
}
