package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// All machines are paused for long, and their clocks go on. One of them never wakes.
func TestALeaderThatWakesFromALongPauseTakesOnlyTheDeadForAway(t *testing.T) {
	w := worldWithOrders(t, 5)
	w.run(5 * time.Second)
	w.nodes[4].stop()
	pause := 2 * w.machine.options.AwayAfter
	w.now += pause
	for i := range w.events {
		w.events[i].at += pause
	}
	for range 200 {
		w.run(50 * time.Millisecond)
		if slices.ContainsFunc(w.view().Nodes()[:4], func(n *api.Node) bool { return n.State != api.Node_ACTIVE }) {
			t.Fatalf("the nodes are %v", w.view().Nodes())
		}
	}
	if state := w.view().Node(5).State; state != api.Node_AWAY {
		t.Errorf("the dead node is %v", state)
	}
}
