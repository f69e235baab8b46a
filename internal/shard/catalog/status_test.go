package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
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

// Replica 4 has applied its own removal, and has heard nothing since. Node 3 is dead.
func TestStatusOffersNoGiveUpForAShardThatServes(t *testing.T) {
	plan, whole := &api.Shard{Id: api.CatalogShard}, &api.Delta{Version: 1}
	for id := api.NodeID(1); id <= 4; id++ {
		plan.Members = append(plan.Members, &api.Member{Replica: api.ReplicaID(id), Node: id, Leaving: id == 4})
		whole.Nodes = append(whole.Nodes, &api.Node{Id: id, Name: fmt.Sprint("n", id)})
	}
	whole.Shards = []*api.Shard{plan}
	for _, serves := range []bool{true, false} {
		heard := census{
			1: {Reports: []*wire.Report{{Shard: plan.Id, Term: 2, HealthyReplicas: 2, HasMajority: serves}}},
			2: {},
			4: {Reports: []*wire.Report{{Shard: plan.Id, WaitingFor: []api.NodeID{3}}}},
		}
		said := strings.Join(heard.status(new(topology.View).Apply(whole), true).Problems, " ")
		if strings.Contains(said, "give-up n3") == serves {
			t.Errorf("the shard serves: %t, and status says: %s", serves, said)
		}
	}
}
