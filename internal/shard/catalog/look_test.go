package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestEndlessStatusesCostALargeClusterFewHeartbeats(t *testing.T) {
	const nodes, seconds = 600, 3
	w := newWorld(t, nodes)
	sequences := func() (sum uint64) {
		for _, c := range w.leader.(*leader).roll.contacts {
			sum += c.sequence
		}
		return sum
	}
	before := sequences()
	var replies []**wire.Reply
	for range seconds * time.Second / shard.TickInterval {
		replies = append(replies, w.send(&wire.CatalogRequest{Op: &wire.CatalogRequest_Status{Status: &api.StatusRequest{}}}))
		w.run(shard.TickInterval)
	}
	if rate := (sequences() - before) / seconds; rate > 3000 {
		t.Errorf("the catalog got %d heartbeats a second", rate)
	}
	w.run(time.Second)
	for _, reply := range replies {
		if status := (*reply).GetCatalog().GetStatus(); status == nil || len(status.Problems) > 0 {
			t.Fatalf("the problems are %q", status.GetProblems())
		}
	}
}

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
