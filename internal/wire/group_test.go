package wire

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// Rounds and leases count by this, and must meet every majority by which Raft may elect a leader before or after the move.
func TestAMajorityOfAJointGroupIsOneOfTheOldVotersAndOfTheNew(t *testing.T) {
	joint := &Group{Voters: []*api.Member{{Replica: 1}, {Replica: 2}, {Replica: 3}, {Replica: 4}}, Outgoing: 1, Incoming: 4}
	for _, c := range []struct {
		set  []api.ReplicaID
		want bool
	}{
		{[]api.ReplicaID{2, 3}, true},
		{[]api.ReplicaID{1, 2, 4}, true},
		{[]api.ReplicaID{1, 2}, false},
		{[]api.ReplicaID{2, 4}, false},
		{[]api.ReplicaID{1, 4}, false},
	} {
		if got := joint.IsMajority(joint.Voters, func(id api.ReplicaID) bool { return slices.Contains(c.set, id) }); got != c.want {
			t.Errorf("replicas %v are a majority: %t", c.set, got)
		}
	}
}
