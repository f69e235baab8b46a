package index

import (
	"slices"
	"testing"
	"time"
)

func TestChunksTakeTheSameShareOfTimeHoweverManySourcesSendThem(t *testing.T) {
	const cost, length = 2 * time.Millisecond, time.Minute
	for _, sources := range []int{1, 30, 3000} {
		var p pace
		var now, busy time.Duration
		due := make([]time.Duration, sources)
		for now < length {
			next := slices.Index(due, slices.Min(due))
			now = max(now, due[next])
			p.begin(now)
			if now += cost; now > length/2 {
				busy += cost
			}
			due[next] = now + p.end(now)
		}
		if share := float64(length/2) / float64(busy); share < 0.95*chunkShare || share > 1.05*chunkShare {
			t.Errorf("%d sources took one part in %.2f", sources, share)
		}
	}
}
