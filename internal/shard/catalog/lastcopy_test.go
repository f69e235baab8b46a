package catalog

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAGiveUpGoesOnFromALastCopyThatIsStillJoining(t *testing.T) {
	s := &api.Shard{Id: 2, Kind: api.Shard_BASE, Joining: []api.ReplicaID{4}}
	for id := api.NodeID(1); id <= 4; id++ {
		s.Members = append(s.Members, &api.Member{Replica: api.ReplicaID(id), Node: id, Leaving: id == 1})
	}
	view := new(topology.View).Apply(&api.Delta{Version: 1, Shards: []*api.Shard{s}})
	lost := &wire.Lost{Nodes: []api.NodeID{1, 2, 3}}
	for name, c := range map[string]struct {
		report *wire.Report
		goesOn bool
	}{
		"filled":                  {&wire.Report{Shard: 2, Filled: true}, true},
		"still being copied":      {&wire.Report{Shard: 2}, false},
		"of an abandoned history": {&wire.Report{Shard: 2, Filled: true, Stale: true}, false},
	} {
		heard := map[api.NodeID]Heard{4: {Reports: []*wire.Report{c.report}}}
		if risk := Risks(WithLastCopies(view, lost, heard), lost)[0]; len(risk.MinorityLeft) == 1 != c.goesOn || len(risk.NoneLeft) == 1 == c.goesOn {
			t.Errorf("with a joiner that is %s the risk is %v", name, risk)
		}
	}
}
