package replica

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/network/shardrpc"
)

type sickNode struct {
	shardrpc.Node
	view *topology.View
}

func (n sickNode) View() *topology.View        { return n.view }
func (sickNode) Peer(api.NodeID) liveness.Peer { return liveness.Peer{Sick: true} }

func TestASickNodeKeepsAnUnusedIndexShardOnlyIfItHasVeryManySources(t *testing.T) {
	const id = 5
	for sources, handsOver := range map[int]bool{crowd: true, crowd + 1: false} {
		view := new(topology.View).Apply(&api.Delta{
			Version: 1, Shards: []*api.Shard{{Id: id, Kind: api.Shard_INDEX, Table: 1}},
			Tables: []*api.Table{{Id: 1, Ranges: make([]*api.Range, sources)}},
		})
		r := &replica{shard: id, set: &Set{Site: Site{Node: sickNode{view: view}}}, rest: rest{inUseUntil: time.Second}}
		if inUse, unused := r.shunsSickNode(0), r.shunsSickNode(time.Minute); !inUse || unused != handsOver {
			t.Errorf("with %d sources, it hands over: %v in use, %v unused", sources, inUse, unused)
		}
	}
}
