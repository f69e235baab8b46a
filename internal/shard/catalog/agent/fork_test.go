package agent

import (
	"log/slog"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// teller keeps the history that its agent has told last.
type teller struct {
	viewer
	told *wire.History
}

func (*teller) Log() *slog.Logger { return slog.New(slog.DiscardHandler) }
func (t *teller) Tell(_ shard.Address, request *wire.Request) {
	t.told = request.GetCatalog().GetHistory()
}

func TestOnlyNodesThatHoldReplicasOutnumberASide(t *testing.T) {
	// member is a node of a side whose replicas are on the given nodes.
	member := func(id api.NodeID, holders []api.NodeID) (*agent, *teller) {
		catalog := &api.Shard{Id: api.CatalogShard, Eras: []*api.Era{{Id: uint64(holders[0]), After: 43, First: 1000}}}
		for _, node := range holders {
			catalog.Members = append(catalog.Members, &api.Member{Node: node})
		}
		node := &teller{viewer: viewer{view: new(topology.View).Apply(&api.Delta{Version: 1000, Shards: []*api.Shard{catalog}})}}
		a := New(node, Config{Node: &api.Node{Id: id}}).(*agent)
		a.ledUntil = rivalTime
		return a, node
	}
	for _, holders := range [][]api.NodeID{{5, 6, 7}, {5, 6, 7, 8}} {
		a, _ := member(1, []api.NodeID{1, 2, 3})
		setAside := false
		a.Expelled = func() { setAside = true }
		for id := api.NodeID(5); id <= 8; id++ {
			other, node := member(id, holders)
			other.tellHistory(1, &wire.History{})
			a.compare(id, node.told)
		}
		if a.judgeFork(); setAside != (len(holders) > 3) {
			t.Errorf("three nodes meet four, of which %d hold replicas: set aside is %v", len(holders), setAside)
		}
	}
}

// The others had taken a change that only the log had, and lost power before their era began.
func TestANodeThatWentOnJoinsTheNextCanvass(t *testing.T) {
	catalog := &api.Shard{Id: api.CatalogShard, Members: []*api.Member{{Node: 1}, {Node: 2}}}
	node := &teller{viewer: viewer{view: new(topology.View).Apply(&api.Delta{Version: 43, Shards: []*api.Shard{catalog}})}}
	a := New(node, Config{Node: &api.Node{Id: 1}}).(*agent)
	a.bind([]api.NodeID{1, 2, 3})
	a.wentOn = true
	if a.compare(3, &wire.History{Version: 44, Asks: 7}); !a.wentOn {
		t.Error("a node that is no member ends the binding")
	}
	if a.compare(2, &wire.History{Version: 44, Asks: 7}); a.wentOn {
		t.Error("the binding never ends")
	}
}
