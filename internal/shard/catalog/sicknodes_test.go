package catalog

import (
	"testing"
	"time"
)

func TestANodeThatStaysSickIsEmptiedIfEnoughOthersCanStandIn(t *testing.T) {
	w := worldWithOrders(t, 1+nodesPerSpared)
	slow := w.nodes[nodesPerSpared]
	for range 2 { // Two shorter spells do not add up.
		slow.sick = true
		w.run(emptySickAfter * 3 / 4)
		slow.sick = false
		w.run(5 * time.Second)
	}
	w.holds(slow.node.Id, 7, 9)

	slow.sick = true
	w.run(emptySickAfter + 5*time.Second)
	w.rest()
	w.holds(slow.node.Id, 0, 0)

	slow.sick = false
	w.run(spareSickFor - time.Minute)
	w.holds(slow.node.Id, 0, 0)
	w.run(time.Minute)
	w.rest()
	w.holds(slow.node.Id, 7, 9)
}

func TestASickNodeOfASmallZoneKeepsItsReplicas(t *testing.T) {
	w := worldWithOrders(t, nodesPerSpared)
	w.nodes[3].sick = true
	w.run(2 * emptySickAfter)
	w.holds(4, 9, 10)
}
