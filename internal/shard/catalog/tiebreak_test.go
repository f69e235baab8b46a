package catalog

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Each replica is on the node of its number, which begins in incarnation 1.
func TestWhoIsGrantedATieBreak(t *testing.T) {
	view := new(topology.View).Apply(&api.Delta{
		Version: 1, Nodes: []*api.Node{{Id: 1, Incarnation: 1}, {Id: 2, Incarnation: 1}}, Shards: []*api.Shard{{Id: 2}},
	})
	change := func(step func(*edit)) {
		e := newEdit(view, nil)
		if step(e); !e.empty() {
			view = view.Apply(e.delta())
		}
	}
	for _, step := range []struct {
		who                string
		node               api.NodeID
		incarnation, group uint64
		granted            bool
	}{
		{"the first to ask", 1, 1, 5, true},
		{"the other voter of that group", 2, 1, 5, false},
		{"a late request for an earlier group", 2, 1, 3, false},
		{"the chosen one after a reboot", 1, 2, 5, true},
		{"its hung original", 1, 1, 5, false},
		{"that original in a later group", 1, 1, 8, false},
		{"the other voter in a later group", 2, 1, 8, true},
	} {
		if view.Node(step.node).Incarnation != step.incarnation {
			change(func(e *edit) { noteIncarnation(e.node(step.node), step.incarnation) })
		}
		wanted := &api.TieBreak{Replica: api.ReplicaID(step.node), Incarnation: step.incarnation, Group: step.group}
		heartbeat := &wire.Heartbeat{Node: step.node, Reports: []*wire.Report{{Shard: 2, WantedTieBreak: wanted}}}
		change(func(e *edit) { grantTieBreaks(e, heartbeat) })
		if view.Shard(2).TieBreak.EqualVT(wanted) != step.granted {
			t.Errorf("%s is granted one: %t", step.who, !step.granted)
		}
	}
}
