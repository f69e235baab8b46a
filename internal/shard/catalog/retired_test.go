package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAGivenUpNodeIsEitherFilledAgainOrStaysEmptyForGood(t *testing.T) {
	for name, c := range map[string]struct {
		nodes   int
		away    time.Duration
		retired bool
	}{
		"back soon":   {4, awayAfter / 2, false},
		"long away":   {4, 2 * awayAfter, true},
		"much needed": {3, 2 * awayAfter, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithOrders(t, c.nodes)
			lost := w.nodes[2]
			lost.stop()
			w.must(w.ask(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: &wire.Lost{Nodes: []api.NodeID{3}}}}).Error)
			if w.run(c.away); w.view().Drained(3) != c.retired {
				t.Fatalf("the node is %v", w.view().Node(3))
			}
			lost.start(w.rng.Uint64())
			if w.run(awayAfter); (w.view().CountOn(3) == 0) != c.retired {
				t.Fatalf("after its return it has %d replicas", w.view().CountOn(3))
			}
			if c.retired {
				undrain := &api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: lost.node.Name}}
				w.refused(w.ask(&wire.CatalogRequest{Op: &wire.CatalogRequest_Alter{Alter: undrain}}).Error, api.Error_INVALID)
			}
		})
	}
}
