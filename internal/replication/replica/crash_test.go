package replica

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

type alwaysCrashing struct{ Crashes }

func (alwaysCrashing) Repeated(api.ReplicaID) bool      { return true }
func (alwaysCrashing) Rest(api.ReplicaID) time.Duration { return 0 }

// To say that it has no replica would let the others recover without its entries.
func TestANodeSaysNothingOfAReplicaThatKeepsCrashing(t *testing.T) {
	g := foundedBy(t, 1, 2, 3)
	g.set.Crashes, g.set.Owns = alwaysCrashing{}, func(api.ShardID) bool { return true }
	g.set.crashing.close(rigShard)
	g.set.Follow(g.node.view)
	g.node.sent = nil
	query := &wire.RejoinQuery{From: 2, To: 1, PlacementVersion: g.node.view.Version + 1}
	g.set.Receive(2, &wire.Envelope{ToShard: rigShard, FromShard: rigShard, Body: &wire.Envelope_RejoinQuery{RejoinQuery: query}})
	if len(g.node.sent) > 0 || len(g.set.replicas) > 0 {
		t.Errorf("the node answers %v, and has %d open replicas", g.node.sent, len(g.set.replicas))
	}
}
