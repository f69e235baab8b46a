package catalog

import (
	"errors"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The joiner may have a whole copy, but only the lost leader could have said so.
func TestAGiveUpGoesOnFromALastCopyThatIsStillJoining(t *testing.T) {
	s := &api.Shard{Id: 2, Kind: api.Shard_BASE, Joining: []api.ReplicaID{4}}
	for id := api.NodeID(1); id <= 4; id++ {
		s.Members = append(s.Members, &api.Member{Replica: api.ReplicaID(id), Node: id, Leaving: id == 1})
	}
	view := new(topology.View).Apply(&api.Delta{Version: 1, Shards: []*api.Shard{s}})
	var stalled error
	if risks := Risks(view, &wire.Lost{Nodes: []api.NodeID{1, 2, 3}}); len(risks[0].NoneLeft) > 0 {
		stalled = errors.New("no copy counts as left")
	}
	xfail.Known(t, "a last copy that is still joining never serves", stalled)
}
