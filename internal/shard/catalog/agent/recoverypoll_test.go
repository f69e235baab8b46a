package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// viewer is as much of a node as an agent needs to take a view.
type viewer struct {
	shard.AgentEnv
	view *topology.View
}

func (v *viewer) View() *topology.View         { return v.view }
func (v *viewer) SetView(view *topology.View)  { v.view = view }
func (*viewer) Now() time.Duration             { return 0 }
func (*viewer) SetStanding(*shard.Standing)    {}
func (*viewer) InheritedBinding() []api.NodeID { return nil }
func (*viewer) Offload(_, _ func())            {}

func TestANodeThatIsBoundTakesOnlyTheEraThatItIsBoundFor(t *testing.T) {
	const member, other, recoveryPolled = 2, 3, 43
	whole := func(version uint64, eras ...*api.Era) *api.Delta {
		catalog := &api.Shard{Id: api.CatalogShard, Members: []*api.Member{{Node: 1}, {Node: member}}, Eras: eras}
		return &api.Delta{Version: version, Nodes: []*api.Node{{Id: 1}, {Id: member}, {Id: other}}, Shards: []*api.Shard{catalog}}
	}
	era := func(after uint64) *api.Delta { return whole(1000, &api.Era{Id: 7, After: after, First: 1000}) }
	for name, c := range map[string]struct {
		from  api.NodeID
		news  *api.Delta
		taken bool
	}{
		"the era": {other, era(recoveryPolled), true},
		"the era, after a change that only the log had": {member, era(recoveryPolled + 1), true},
		"an era of a lost history":                      {other, era(recoveryPolled + 1), false},
		"a later copy":                                  {member, whole(recoveryPolled + 1), false},
	} {
		node := &viewer{view: new(topology.View).Apply(whole(recoveryPolled))}
		a := New(node, Config{Node: &api.Node{Id: 1}}).(*agent)
		a.bind([]api.NodeID{1, member, other})
		if a.hearNews(c.from, c.news); (node.view.Version != recoveryPolled) != c.taken {
			t.Errorf("%s: taken is not %v", name, c.taken)
		}
	}
}

// The simulation cannot show this rule alone. Nodes that were given up come back with an absence, and a copy does not
// end that either.
func TestACopyAnswersNoRecoveryPoll(t *testing.T) {
	for _, copied := range []bool{false, true} {
		node := &teller{}
		node.view = new(topology.View).Apply(&api.Delta{Version: 1, Nodes: []*api.Node{{Id: 1}, {Id: 2}}})
		a := New(node, Config{Node: &api.Node{Id: 1}, ViewIsCopied: func() bool { return copied }}).(*agent)
		a.hearRecoveryPoll(2, &wire.History{Asks: 7})
		if copied && node.told != nil {
			t.Error("a copy answers")
		} else if !copied && node.told == nil {
			t.Error("a node on its own disk is silent")
		}
	}
}

// By an old view a node may have no replica, although it has been given some since.
func TestARecoveryPollAwaitsAnEmptyNodeThatIsInUse(t *testing.T) {
	nodes := []*api.Node{{Id: 1, State: api.Node_ACTIVE}, {Id: 2, State: api.Node_AWAY}, {Id: 3, State: api.Node_DRAINING}}
	node := &viewer{view: new(topology.View).Apply(&api.Delta{Version: 1, Nodes: nodes})}
	if awaited := New(node, Config{Node: nodes[0]}).(*agent).awaited(); !slices.Equal(awaited, []api.NodeID{1, 2}) {
		t.Errorf("it awaits the nodes %v", awaited)
	}
}

func (viewer) KeptCeiling() time.Time { return time.Time{} }
