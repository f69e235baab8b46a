package frontend

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAGiveUpSparesTheDamagedReplicasOfShardsThatServe(t *testing.T) {
	view := new(topology.View).Apply(&api.Delta{Version: 1, Nodes: []*api.Node{{Id: 1}}, Shards: []*api.Shard{
		{Id: 2, Members: []*api.Member{{Node: 1, Replica: 20}}}, {Id: 3, Members: []*api.Member{{Node: 1, Replica: 30}}},
	}})
	lost := &wire.Lost{Replicas: []api.ReplicaID{20, 30}}
	spareServing(lost, view, map[api.NodeID]catalog.Heard{
		1: {Reports: []*wire.Report{{Shard: 2, WaitingDamaged: 20}, {Shard: 3, WaitingDamaged: 30}}},
		2: {Reports: []*wire.Report{{Shard: 2, HasMajority: true}}},
	})
	if !slices.Equal(lost.Replicas, []api.ReplicaID{30}) {
		t.Errorf("it gives up %v", lost.Replicas)
	}
}
