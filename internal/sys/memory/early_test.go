package memory

import (
	"slices"
	"testing"
	"time"
)

func TestACollectionBeginsEarlyOnlyNearTheGoal(t *testing.T) {
	before := heap{size: 1700, live: 1000, goal: 2000, allocated: 5000, collections: 7}
	for name, c := range map[string]struct {
		grown, collected int64
		due              bool
	}{
		"the heap is far from its goal":          {grown: 50},
		"it reaches its goal within two looks":   {grown: 100, due: true},
		"it fills too quickly to be watched":     {grown: 280},
		"a collection may not have been swept":   {grown: 100, collected: 1},
		"nothing is allocated, at some distance": {},
	} {
		now := before
		now.size, now.allocated, now.collections = now.size+c.grown, now.allocated+c.grown, now.collections+c.collected
		if due := now.collectionDue(before); due != c.due {
			t.Errorf("when %s, a collection is due: %t", name, due)
		}
	}
}

// collectionTimes plays four minutes of a heap with room for 4,000 bytes, and returns the seconds of the last two at which it collects.
func collectionTimes(rate, used int64) (seconds []int64) {
	h := heap{size: 1000 + used, live: 1000, goal: 5000}
	for second := range int64(240) {
		if h.size += rate; h.size >= h.goal || second%5 == 0 && h.dueAt(time.Unix(second, 0), float64(rate)) {
			if h.size = h.live; second >= 120 {
				seconds = append(seconds, second)
			}
		}
	}
	return seconds
}

func TestNodesWithAboutTheSameLoadCollectAtTheSameTimes(t *testing.T) {
	for _, c := range []struct{ least, most, period int64 }{{30, 56, 60}, {58, 113, 30}, {115, 170, 20}, {230, 340, 10}} {
		var want []int64
		for second := int64(120); second < 240; second += c.period {
			want = append(want, second)
		}
		for rate := c.least; rate <= c.most; rate++ {
			if got := collectionTimes(rate, rate*rate%3000); !slices.Equal(got, want) {
				t.Fatalf("at %d bytes a second it collects at %v, want %v", rate, got, want)
			}
		}
	}
	if got := collectionTimes(3, 0); len(got) > 0 {
		t.Errorf("a quiet node collects at %v", got)
	}
}
