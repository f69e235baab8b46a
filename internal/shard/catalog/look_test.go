package catalog

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAStatusOutlivesAShardThatGainsAMemberAfterItsRollCall(t *testing.T) {
	viewWith := func(members ...*api.Member) *topology.View {
		return new(topology.View).Apply(&api.Delta{Version: 1, Shards: []*api.Shard{{Id: 7, Members: members}}})
	}
	first, second := &api.Member{Node: 1, Replica: 71}, &api.Member{Node: 2, Replica: 72}
	report := &wire.Report{Shard: 7, Term: 1, HealthyReplicas: 1}
	found := &look{well: map[api.ShardID]census{}}
	if found.add(viewWith(first), census{1: {Reports: []*wire.Report{report}}, 2: {}}); found.well[7] == nil {
		t.Fatal("the shard was not seen well")
	}
	if got := found.census(viewWith(first, second)).report(1, 7); got != report {
		t.Errorf("its report became %v", got)
	}
}
