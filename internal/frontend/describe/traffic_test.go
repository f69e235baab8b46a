package describe

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestClusterP99IsOfAllRequestsTogether(t *testing.T) {
	node := func(reads ...*api.Latency) *api.NodeStatus {
		return &api.NodeStatus{Traffic: &api.Traffic{Reads: reads}}
	}
	got := newTraffic(
		node(&api.Latency{ToMs: 1, PerSecond: 975}, &api.Latency{FromMs: 2, ToMs: 3, PerSecond: 10}),
		node(&api.Latency{FromMs: 2, ToMs: 3, PerSecond: 10}, &api.Latency{FromMs: 50, ToMs: 100, PerSecond: 5}),
		&api.NodeStatus{},
	)
	if got.Reads.PerSecond != 1000 || *got.Reads.P99MS != 2.75 || got.Writes.P99MS != nil {
		t.Errorf("got %+v, with a p99 of %v", got, *got.Reads.P99MS)
	}
}
