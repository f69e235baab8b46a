package catalog

import (
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// setZones gives each node one letter as its zone.
func (w *world) setZones(zones string) {
	for i, n := range w.nodes {
		n.node.Zone = zones[i : i+1]
		n.restart()
		w.until("the zone to be known", func() bool { return w.view().Node(n.node.Id).Zone == n.node.Zone })
	}
}

func (w *world) createFive() *wire.CatalogRequest {
	req := w.createTable("five", 4)
	req.GetAlter().GetCreateTable().Replicas = 5
	return req
}

func (w *world) awaitNoProblem() {
	w.until("all to be well", func() bool { return len(w.status().Problems) == 0 })
}

func TestADrainThatWouldCrowdAZoneIsRefused(t *testing.T) {
	w := newWorld(t, 7)
	w.setZones("abcabca")
	w.do(w.createFive())
	w.do(w.drain("n5"))
	w.refused(w.ask(w.drain("n6")).Error, api.Error_INVALID)
	w.do(w.drain("n7"))
	w.awaitNoProblem()
}

func TestFiveReplicasAreRefusedWhereTheyWouldCrowdAZone(t *testing.T) {
	w := newWorld(t, 5)
	w.setZones("aaabc")
	w.refused(w.ask(w.createFive()).Error, api.Error_INVALID)
	w.setZones("aaabb") // Two zones promise nothing.
	w.do(w.createFive())
	w.awaitNoProblem()
}

func TestStatusNamesACrowdedZone(t *testing.T) {
	w := newWorld(t, 6)
	w.setZones("abcabc")
	w.do(w.createFive())
	w.setZones("abcaaa")
	w.run(awayAfter)
	if problems := w.status().Problems; !slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, "zone a") }) {
		t.Errorf("problems: %q", problems)
	}
	w.do(w.drain("n6")) // It makes nothing worse.
	w.setZones("abcaba")
	w.awaitNoProblem()
}

func TestTheLastNodeOfAThirdZoneIsNeverDrainedSilently(t *testing.T) {
	w := newWorld(t, 6)
	w.setZones("abcaba")
	w.do(w.createFive())
	w.refused(w.ask(w.drain("n3")).Error, api.Error_INVALID)

	w = newWorld(t, 4)
	w.setZones("abca")
	w.do(w.drain("n3"))
	w.until("a note of the zone", func() bool { return strings.Contains(strings.Join(w.status().Notes, ""), "without zone a") })
}
