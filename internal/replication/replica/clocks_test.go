package replica

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
)

// That is so after a planned stop: the node that hands over answers the new leader first, and then goes.
func TestABarrierWaitsForTheOnlySteadyClockOnlyWhileItsNodeIsUp(t *testing.T) {
	g := foundedBy(t, 1, 2, 3)
	leader := &term{env: env{r: g.replica}, rounds: rounds{timedFrom: 1}}
	now := leader.Now()
	leader.clocks.Hear(peerclock.Reading{Node: 2}, 1, now, now)
	leader.clocks.Read(now)
	leader.clocks.Hear(peerclock.Reading{Node: 3}, 2, now, now)
	if leader.chooseClocks(2) {
		t.Error("it goes by a clock that cannot time its leases")
	}
	if g.node.down = 2; !leader.chooseClocks(2) {
		t.Error("it waits for a node that is down")
	}
}
