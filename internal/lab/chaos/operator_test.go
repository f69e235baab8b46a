package chaos

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestFiveReplicasMayWaitForALostDiskOnlyIfTwoOthersRebootedTogether(t *testing.T) {
	status := func(healthy uint32, waitingFor ...api.NodeID) *api.StatusReply {
		shard := &api.ShardStatus{Shard: &api.Shard{Id: 2}, Leader: 5, HealthyReplicas: healthy, WaitingFor: waitingFor}
		reply := &api.StatusReply{Shards: []*api.ShardStatus{shard}}
		for i := range 5 {
			reply.Nodes = append(reply.Nodes, &api.NodeStatus{Node: &api.Node{Id: api.NodeID(i + 1), Name: name(i)}})
			shard.Shard.Members = append(shard.Shard.Members, &api.Member{Node: api.NodeID(i + 1)})
		}
		return reply
	}
	for healthyBetween, excused := range map[uint32]bool{4: true, 5: false} {
		d := doubts{rebooted: []int{1}}
		d.noteRejoined(status(healthyBetween))
		d.lost, d.emptied, d.rebooted = []string{name(0)}, true, append(d.rebooted, 2)
		if got := d.explain(status(0, 1)); got != excused {
			t.Errorf("with %d replicas healthy between the reboots, the wait is excused: %t", healthyBetween, got)
		}
	}
}
