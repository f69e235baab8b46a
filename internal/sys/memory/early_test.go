package memory

import "testing"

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
