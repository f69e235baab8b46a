package host

import "testing"

// The host has no clock here, since how long ago a tick was must not matter.
func TestALaneHangsOnlyIfItHasHadNoTickBetweenTwoLooks(t *testing.T) {
	h := &Host{workers: []*worker{{}, {}}}
	stalled := h.WatchLanes()
	for look, ticking := range []int{2, 2, 1, 0, 2} {
		for _, w := range h.workers[:ticking] {
			w.tickedAt.Add(1)
		}
		if got := stalled(); got != (ticking < 2) {
			t.Errorf("at look %d, %d of two lanes have ticked, and a stall is reported: %v", look, ticking, got)
		}
	}
}
