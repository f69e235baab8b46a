package cli

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func statusWith(n *api.NodeStatus) *api.StatusReply {
	return &api.StatusReply{CatalogUp: true, Nodes: []*api.NodeStatus{n}}
}

func TestARollGivesNoOrderToANodeThatIsDown(t *testing.T) {
	node := &api.Node{Id: 1, Name: "n1"}
	if next, err := nextStep(statusWith(&api.NodeStatus{Node: node}), nil, []*api.Node{node}); err == nil {
		t.Errorf("it restarts %v", next)
	}
}

func TestWhatCountsAsARestart(t *testing.T) {
	old, upgraded := &api.Node{Name: "n1", NewestFormat: 6}, &api.Node{Name: "n1", NewestFormat: 7}
	for name, c := range map[string]struct {
		run       uint64
		now       *api.NodeStatus
		after     time.Duration
		restarted bool
	}{
		"the same run":              {1, &api.NodeStatus{Node: old, Up: true, Run: 1}, time.Hour, false},
		"silent":                    {1, &api.NodeStatus{Node: old}, time.Hour, false},
		"another run":               {1, &api.NodeStatus{Node: old, Up: true, Run: 2}, 0, true},
		"an old leader, no change":  {0, &api.NodeStatus{Node: old, Up: true}, time.Second, false},
		"an old leader, down":       {0, &api.NodeStatus{Node: old}, 0, true},
		"an old leader, upgraded":   {0, &api.NodeStatus{Node: upgraded, Up: true}, 0, true},
		"an old leader, much later": {0, &api.NodeStatus{Node: old, Up: true}, time.Hour, true},
	} {
		w := &restarts{awaited: []*api.NodeStatus{{Node: old, Up: true, Run: c.run}}}
		if err := w.see(statusWith(c.now), w.orderedAt.Add(c.after)); (err == nil) != c.restarted {
			t.Errorf("%s: %v", name, err)
		}
	}
}
