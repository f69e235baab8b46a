package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/node/extract"
	"github.com/ledgerline/ledgerline/record"
)

func TestTwoShelvedCopiesOfAShardDoNotPassForTheWholeTable(t *testing.T) {
	shard := extract.Shard{ID: 5, Records: slices.Values([]record.Doc{nil})}
	table := &extract.Table{Table: &api.Table{Name: "t", Ranges: []*api.Range{{Shard: 5}, {Shard: 6}}}, Shards: []extract.Shard{shard, shard}}
	var said strings.Builder
	if err := extractTable(t.Context(), table, t.TempDir(), &said); err != nil || !strings.Contains(said.String(), "1 of its 2 shards: 5, 5 (another copy") {
		t.Error(said.String(), err)
	}
}

func TestADrainWarnsOfWhatItDoesNotMove(t *testing.T) {
	status := &api.StatusReply{Nodes: []*api.NodeStatus{
		{Node: &api.Node{Name: "n1"}},
		{Node: &api.Node{Name: "n2"}, OtherHistories: &api.OtherHistories{Shelved: 1}},
		{Node: &api.Node{Name: "n3"}, OtherHistories: &api.OtherHistories{SetAside: []string{"replaced-1"}}},
	}}
	for node, warned := range map[string]bool{"n1": false, "n2": true, "n3": true} {
		if said := lastCopiesOn(status, node); (said != "") != warned {
			t.Errorf("of %s it says %q", node, said)
		}
	}
}
