package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
)

// The procedures of the guide go on to the next node once the status is clean.
func TestStatusMissesANodeFromTheInstantThatItStops(t *testing.T) {
	for wait := time.Duration(0); wait < 1200*time.Millisecond; wait += shard.TickInterval {
		w := worldWithOrders(t, 4)
		w.rest()
		w.run(wait)
		w.nodes[3].stop()
		w.hasProblem("Down: node n4.")
	}
}

// Its last heartbeat arrives after the question.
func TestStatusIsNotMisledByAHeartbeatThatWasOnItsWay(t *testing.T) {
	w := worldWithOrders(t, 4)
	w.rest()
	w.now += time.Second
	w.nodes[3].agent.Tick()
	w.nodes[3].stop()
	w.hasProblem("Down: node n4.")
}

func TestStatusNamesANodeThatHasYetToRejoin(t *testing.T) {
	w := worldWithOrders(t, 4)
	w.rest()
	w.nodes[3].restart()
	w.nodes[3].rejoining = 1
	w.hasProblem("Still catching up after a reboot or damage: node n4.")
	w.nodes[3].rejoining = 0
	if problems := w.status().Problems; len(problems) > 0 {
		t.Errorf("problems: %q", problems)
	}
}
