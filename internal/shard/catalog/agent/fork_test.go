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

// The view has no API keys, so every key counts as revoked.
func TestWhoTakesAnEraThatARevokedKeyHasBegun(t *testing.T) {
	const key = 9
	whole := func(version uint64, eras ...*api.Era) *api.Delta {
		catalog := &api.Shard{Id: api.CatalogShard, Members: []*api.Member{{Node: 1, Replica: 1}, {Node: 2, Replica: 2}, {Node: 3, Replica: 3}}, Eras: eras}
		return &api.Delta{Version: version, Nodes: []*api.Node{{Id: 1}, {Id: 2}, {Id: 3}}, Shards: []*api.Shard{catalog}}
	}
	for name, c := range map[string]struct {
		gaveUp     []api.NodeID
		led, taken bool
	}{
		"a node whose catalog works":         {nil, true, false},
		"one that once took another give-up": {[]api.NodeID{4}, true, false},
		"one that has taken this give-up":    {[]api.NodeID{2, 3}, true, true},
		"one that returns":                   {nil, false, true},
	} {
		node := &teller{viewer: viewer{view: new(topology.View).Apply(whole(43))}}
		a := New(node, Config{Node: &api.Node{Id: 1}, Expelled: func() { t.Errorf("%s sets its store aside", name) }}).(*agent)
		if c.gaveUp != nil {
			a.Excuse(&wire.Lost{Account: key, Nodes: c.gaveUp})
		}
		if c.led {
			a.hear(&wire.Reply{})
		}
		era := whole(2<<32, &api.Era{Id: 7, After: 43, First: 2 << 32, GivenUpBy: key})
		if a.hear(&wire.Reply{Result: &wire.Reply_Catalog{Catalog: &wire.CatalogReply{Delta: era}}}); (node.view.Version != 43) != c.taken {
			t.Errorf("%s: taken is not %v", name, c.taken)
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

// Both sides have given nodes up. The winner of a tie stops too if the other stays, since that may count a silent node more. The view has no API keys, so every key counts as revoked.
func TestGiveUpsBreakOnlyATie(t *testing.T) {
	for name, c := range map[string]struct {
		rivals               int
		theyGaveUp, key      uint64
		setAside, mustBeShut bool
	}{
		"fewer, which gave up less":           {2, 1, 0, false, false},
		"as many, which gave up less":         {3, 1, 0, true, true},
		"as many, under a key that's revoked": {3, 1, 9, false, true},
		"as many, which gave up more":         {3, 3, 0, false, true},
		"more, which gave up more":            {4, 3, 0, true, true},
	} {
		catalog := &api.Shard{Id: api.CatalogShard, Members: []*api.Member{{Node: 1}, {Node: 2}, {Node: 3}}, Eras: []*api.Era{{Id: 5, After: 43, First: 2 << 32}}}
		node := &teller{viewer: viewer{view: new(topology.View).Apply(&api.Delta{Version: 2 << 32, Shards: []*api.Shard{catalog}})}}
		setAside := false
		a := New(node, Config{Node: &api.Node{Id: 1}, Expelled: func() { setAside = true }}).(*agent)
		a.ledUntil = rivalTime
		for i := range c.rivals {
			first := c.theyGaveUp << 32
			a.compare(api.NodeID(4+i), &wire.History{Eras: []*api.Era{{Id: 7, After: 43, First: first, GivenUpBy: c.key}}, Version: first, Led: true})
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

// It was bound by the recovery poll of the node that took the give-up. Deaf to its own catalog, it would soon take the era after all.
func TestANodeThatDisownsAnEraIsNoLongerBoundForIt(t *testing.T) {
	catalog := &api.Shard{Id: api.CatalogShard, Members: []*api.Member{{Node: 1}, {Node: 2}, {Node: 3}}}
	node := &teller{viewer: viewer{view: new(topology.View).Apply(&api.Delta{Version: 43, Shards: []*api.Shard{catalog}})}}
	a := New(node, Config{Node: &api.Node{Id: 4}}).(*agent)
	a.ledUntil = rivalTime
	a.bind([]api.NodeID{3, 4})
	next := catalog.CloneVT()
	next.Eras = []*api.Era{{Id: 7, After: 43, First: 2 << 32, GivenUpBy: 9}}
	if a.hearNews(3, &api.Delta{Version: 2 << 32, Shards: []*api.Shard{next}}); a.heeded != nil || node.view.Version != 43 {
		t.Errorf("it heeds only %v, at version %d", a.heeded, node.view.Version)
	}
}
