package frontend

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func TestOnlyANodeThatRevocationsWaitForEndsADoubt(t *testing.T) {
	view := new(topology.View).Apply(&api.Delta{Version: 1, Nodes: []*api.Node{
		{Id: 1, State: api.Node_ACTIVE}, {Id: 2, State: api.Node_DRAINING}, {Id: 3, State: api.Node_REPLACED},
	}})
	for id := api.NodeID(1); id <= 4; id++ {
		if got := hearsOfRevocations(view, id); got != (id == 1) {
			t.Errorf("node %d may end a doubt: %v", id, got)
		}
	}
}
