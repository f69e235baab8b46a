package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestOnlyLastingSymptomsAreWarnedOf(t *testing.T) {
	view := new(topology.View).Apply(&api.Delta{Version: 1, Nodes: []*api.Node{{Id: 1, Name: "n1"}}})
	calls := func(quick, slow, fromMs float32) []*api.Latency {
		return []*api.Latency{{ToMs: 1, PerSecond: quick}, {FromMs: fromMs, ToMs: 2 * fromMs, PerSecond: slow}}
	}
	for _, c := range []struct {
		want    string
		seconds int
		traffic *api.Traffic
	}{
		{"1% of the reads on node n1 take more than 25 ms", 8, &api.Traffic{Reads: calls(1000, 20, 25)}},
		{"1% of the writes on node n1", 8, &api.Traffic{Writes: calls(1000, 20, 100)}},
		{"1% of the calls on node n1 are refused", 8, &api.Traffic{Reads: calls(1000, 0, 1), FailuresPerSecond: 20}},
		{"invalid", 8, &api.Traffic{Writes: calls(100, 0, 1), InvalidWritesPerSecond: 30}},
		{"", 7, &api.Traffic{Reads: calls(0, 1000, 250), FailuresPerSecond: 1000}},
		{"", 20, &api.Traffic{Reads: calls(1000, 5, 250), Writes: calls(0, 1000, 50), InvalidWritesPerSecond: 100}},
		{"", 20, &api.Traffic{Reads: calls(0, 1, 250), FailuresPerSecond: 1}},
	} {
		var w warnings
		pass := func(seconds int, heard census) string {
			for range seconds {
				w.look(w.lookedAt+time.Second, view, heard)
			}
			return strings.Join(w.all(view, heard), "\n")
		}
		if got := pass(c.seconds, census{1: {Traffic: c.traffic}}); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%v gave %q", c.traffic, got)
		}
		if got := pass(9, census{1: {}}); got != "" {
			t.Errorf("after %v, there is still %q", c.traffic, got)
		}
	}
}

func TestABuildThatStandsStillIsWarnedOf(t *testing.T) {
	for _, c := range []struct {
		paused, advances, warned bool
	}{{warned: true}, {paused: true}, {advances: true}} {
		view := new(topology.View).Apply(&api.Delta{
			Version: 1, Shards: []*api.Shard{{Id: 2, Members: []*api.Member{{Node: 1}}}},
			Tables: []*api.Table{{
				Id: 1, Name: "orders", Ranges: []*api.Range{{Shard: 2}},
				Indexes: []*api.Index{{Name: "by_status", Build: 1, State: api.Index_BUILDING, Paused: c.paused}},
			}},
		})
		scan := &wire.ScanReport{Build: 1}
		heard := census{1: {Reports: []*wire.Report{{Shard: 2, Term: 1, Base: &wire.BaseReport{Scans: []*wire.ScanReport{scan}}}}}}
		var w warnings
		for second := range 70 {
			if c.advances && second%30 == 0 {
				scan.Rows++
			}
			w.look(w.lookedAt+time.Second, view, heard)
		}
		if got := strings.Join(w.all(view, heard), ""); strings.Contains(got, "orders/by_status has not advanced") != c.warned {
			t.Errorf("%+v: %q", c, got)
		}
	}
}

func TestNodesWithOtherSettingsAreNamed(t *testing.T) {
	view := new(topology.View).Apply(&api.Delta{Version: 1, Nodes: []*api.Node{{Id: 1, Name: "a"}, {Id: 2, Name: "b"}, {Id: 3, Name: "old"}}})
	got := census{1: {Settings: "away-after=5m0s x=1"}, 2: {Settings: "away-after=1h0m0s x=1"}, 3: {}}.differingSettings(view)
	if len(got) != 1 || !strings.Contains(got[0], "--away-after, but it is 1h0m0s on node b, and 5m0s on node a") {
		t.Errorf("%q", got)
	}
}
