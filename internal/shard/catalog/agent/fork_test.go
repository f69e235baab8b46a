package agent

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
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
func TestANodeThatWentOnJoinsTheNextRecoveryPoll(t *testing.T) {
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

// Both sides have given nodes up. The winner of a tie stops too if the other stays, since that may count a silent node more.
func TestGiveUpsBreakOnlyATie(t *testing.T) {
	for name, c := range map[string]struct {
		rivals               int
		theyGaveUp           uint64
		setAside, mustBeShut bool
	}{
		"fewer, which gave up less":   {2, 1, false, false},
		"as many, which gave up less": {3, 1, true, true},
		"as many, which gave up more": {3, 3, false, true},
		"more, which gave up more":    {4, 3, true, true},
	} {
		catalog := &api.Shard{Id: api.CatalogShard, Members: []*api.Member{{Node: 1}, {Node: 2}, {Node: 3}}, Eras: []*api.Era{{Id: 5, After: 43, First: 2 << 32}}}
		node := &teller{viewer: viewer{view: new(topology.View).Apply(&api.Delta{Version: 2 << 32, Shards: []*api.Shard{catalog}})}}
		setAside := false
		a := New(node, Config{Node: &api.Node{Id: 1}, Expelled: func() { setAside = true }}).(*agent)
		a.ledUntil = rivalTime
		for i := range c.rivals {
			first := c.theyGaveUp << 32
			a.compare(api.NodeID(4+i), &wire.History{Eras: []*api.Era{{Id: 7, After: 43, First: first}}, Version: first, Led: true})
		}
		if a.judgeFork(); setAside != c.setAside || a.outnumbered != c.mustBeShut {
			t.Errorf("three nodes meet %s: set aside is %v, and outnumbered %v", name, setAside, a.outnumbered)
		}
	}
}

// An old disk of node 1 meets nodes 2 and 4. It counts node 3, whose store node 4 has replaced, and which may as well be alive and cut off.
func TestAnOldDiskGivesWayThoughItCountsAReplacedStore(t *testing.T) {
	catalog := &api.Shard{Id: api.CatalogShard, Members: []*api.Member{{Node: 1}, {Node: 2}, {Node: 3}}}
	node := &teller{viewer: viewer{view: new(topology.View).Apply(&api.Delta{Version: 50, Shards: []*api.Shard{catalog}})}}
	waits := errors.New("it neither serves nor gives way")
	a := New(node, Config{Node: &api.Node{Id: 1}, Expelled: func() { waits = nil }}).(*agent)
	for _, rival := range []api.NodeID{2, 4} {
		a.compare(rival, &wire.History{Eras: []*api.Era{{Id: 7, After: 43, First: 1000}}, Version: 1000, Led: true})
	}
	a.judgeFork()
	xfail.Known(t, "a forked disk that counts a replaced store waits for an operator", waits)
}
