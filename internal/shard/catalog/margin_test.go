package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// The model takes the worst case, in which the stopped node carried every detour.
func TestAnyStopThatIsAllowedLeavesALeaderItsMajority(t *testing.T) {
	for seed := range uint64(5000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		replicas := 1 + rng.IntN(5)
		s := &api.ShardStatus{Shard: &api.Shard{}}
		status, faultless := &api.StatusReply{Shards: []*api.ShardStatus{s}}, true
		for id := range api.NodeID(replicas + rng.IntN(3)) {
			n := &api.NodeStatus{Node: &api.Node{Id: id}, Up: rng.IntN(6) > 0}
			for other := range id {
				if rng.IntN(8) == 0 {
					n.Detours = append(n.Detours, other)
				}
			}
			status.Nodes, faultless = append(status.Nodes, n), faultless && n.Up && n.Detours == nil
		}
		members := status.Nodes[:replicas]
		for _, n := range members {
			if s.Shard.Members = append(s.Shard.Members, &api.Member{Node: n.Node.Id}); n.Up {
				s.HealthyReplicas++
			}
		}
		needed := NeededNodes(status)
		if faultless && replicas >= api.DefaultReplicas && len(needed) > 0 {
			t.Fatalf("seed %d: nodes %v are needed in %v", seed, needed, status)
		}
		for _, stopped := range status.Nodes {
			harmless := slices.Contains(needed, stopped.Node.Id) || hasMajorityWithout(members, stopped)
			if !harmless && int(s.HealthyReplicas) > replicas/2 {
				t.Fatalf("seed %d: node %d may be stopped in %v", seed, stopped.Node.Id, status)
			}
		}
	}
}

func hasMajorityWithout(members []*api.NodeStatus, stopped *api.NodeStatus) bool {
	left := slices.DeleteFunc(slices.Clone(members), func(n *api.NodeStatus) bool { return !n.Up || n == stopped })
	return slices.ContainsFunc(left, func(leader *api.NodeStatus) bool {
		reached := slices.DeleteFunc(slices.Clone(left), func(n *api.NodeStatus) bool {
			return slices.Contains(leader.Detours, n.Node.Id) || slices.Contains(n.Detours, leader.Node.Id)
		})
		return len(reached) > len(members)/2
	})
}

// The catalog hears of a promotion only once that is sealed. Until then its shard has four healthy voters, and lists one of them as joining.
func TestAShardInTheMiddleOfAMoveSparesOnlyOneNode(t *testing.T) {
	s := &api.Shard{Joining: []api.ReplicaID{4}}
	for id := range api.NodeID(4) {
		s.Members = append(s.Members, &api.Member{Replica: api.ReplicaID(id + 1), Node: id + 1, Leaving: id == 0})
	}
	spare := NewMargins(&api.StatusReply{Shards: []*api.ShardStatus{{Shard: s, HealthyReplicas: 4}}})
	if !spare.Take(2) || spare.Take(3) {
		t.Error("it does not spare exactly one of the two voters that stay")
	}
}
