package budget

import "testing"

func TestNodesWithUnlikeLoadsCollectAtTheSameInstantsAndInTime(t *testing.T) {
	for perSlot, every := range map[int64]int64{60: 8, 100: 8, 130: 4, 40: 16} {
		h := heap{used: 700, live: 100, goal: 1100, perSlot: perSlot}
		for number := int64(1001); number < 2000; number++ {
			h.used += perSlot
			settled := number > 1100
			if settled && (h.used > h.goal || h.due(number) != (number%every == 0)) {
				t.Fatalf("%+v in slot %d: due is %v", h, number, h.due(number))
			}
			if h.due(number) {
				h.used = h.live
			}
		}
	}
}
