package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// worldWithoutN1 has three nodes, and a fourth that was drained and switched off.
func worldWithoutN1(t *testing.T) *world {
	w := worldWithOrders(t, 4)
	w.do(w.drain("n1"))
	w.until("n1 is empty", func() bool { return w.view().CountOn(1) == 0 })
	w.nodes[0].stop()
	return w
}

func TestANewShardDoesNotCountOnADrainedNode(t *testing.T) {
	w := worldWithoutN1(t)
	w.nodes[3].stop()
	w.run(downAfter + time.Second)
	w.do(w.createTable("accounts", 2))
	for _, r := range w.view().TableNamed("accounts").Ranges {
		if s := w.view().Shard(r.Shard); member(s, 1) != nil || member(s, 4) == nil {
			t.Errorf("shard %d has the members %v", s.Id, s.Members)
		}
	}
}

func TestALoneSurvivorDoesNotWaitForADrainedNodeToRebuildAnIndex(t *testing.T) {
	w := worldWithoutN1(t)
	w.do(w.createIndex(true))
	w.settlesAt("READY")
	old := w.orders().Indexes[0].Build
	w.nodes[2].stop()
	w.nodes[3].stop()
	w.run(downAfter + time.Second)
	w.must(w.ask(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: &wire.Lost{Nodes: []api.NodeID{3, 4}}}}).Error)
	w.until("a new build", func() bool { return w.orders().Indexes[len(w.orders().Indexes)-1].Build != old })
}
