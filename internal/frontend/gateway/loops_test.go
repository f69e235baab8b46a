package gateway

import (
	"log/slog"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAConnectionDriftsFromABusyLoopToOneThatHasTime(t *testing.T) {
	lanes, err := transport.New(&wire.Identity{Node: &api.Node{}}, 3, &transport.Dialer{}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer lanes.Close()
	for loads, want := range map[[3]float64]int{{0.9, 0.7, 0.5}: 2, {0.3, 0.1, 0.1}: 0, {0.7, 0.69, 0.9}: 0} {
		g := &Gateway{lanes: lanes, loadOf: func(lane int) float64 { return loads[lane] }}
		loop := lanes.Sockets(0).Poller
		for range 1000 {
			loop = g.NextLoop(loop)
		}
		if loop != lanes.Sockets(want).Poller {
			t.Errorf("with the loads %v, the connection is not on lane %d", loads, want)
		}
	}
}
