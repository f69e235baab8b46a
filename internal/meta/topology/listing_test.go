package topology

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestWhatAViewHasWorkedOutFollowsEachChange(t *testing.T) {
	on := func(id api.ShardID, m *api.Member) *api.Shard { return &api.Shard{Id: id, Members: []*api.Member{m}} }
	view := &View{}
	for i, step := range []struct {
		delta              *api.Delta
		all, onOne, moving int
		holds              bool
	}{
		{&api.Delta{Nodes: []*api.Node{{Id: 1}}}, 0, 0, 0, false},
		{&api.Delta{Shards: []*api.Shard{on(3, &api.Member{Node: 1}), on(2, &api.Member{Node: 2})}}, 2, 1, 0, true},
		{&api.Delta{Nodes: []*api.Node{{Id: 1, GivenUp: true}}}, 2, 1, 0, false},
		{&api.Delta{Nodes: []*api.Node{{Id: 1}}, Shards: []*api.Shard{on(2, &api.Member{Node: 1, Leaving: true})}}, 2, 2, 1, true},
		{&api.Delta{RemovedShards: []api.ShardID{2, 3}}, 0, 0, 0, false},
	} {
		step.delta.Since, step.delta.Version = view.Version, view.Version+1
		view = view.Apply(step.delta)
		clear(view.Shards()) // Callers may change the list that they get.
		all, onOne, moving := view.Shards(), slices.Collect(view.ShardsOn(1)), slices.Collect(view.MovingShards())
		if len(all) != step.all || slices.Contains(all, nil) || len(onOne) != step.onOne || len(moving) != step.moving {
			t.Errorf("step %d: the shards are %v, of which %v are on the node, and %v move", i, all, onOne, moving)
		}
		if view.Holds(1) != step.holds {
			t.Errorf("step %d: the node holds a replica: want %v", i, step.holds)
		}
	}
}
