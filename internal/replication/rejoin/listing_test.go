package rejoin

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// After a restore the catalog may have dropped a voter whose removal the shard commits only now.
// The others then still need its vote.
func TestARemovedVoterStaysUntilItsRemovalIsSealed(t *testing.T) {
	r, last := ofThree(), Position{Term: 1, Index: 7}
	goes := func(current bool, index uint64) bool {
		group := r.fake.applied.Group
		answer := &wire.RejoinAnswer{Current: current, Group: group, LastTerm: 1, LastIndex: index}
		return r.Dispensable() || isOutdone(r.self, group, last, answer)
	}
	r.fake.applied.Group = &wire.Group{Voters: members("b"), Removed: members("a")[0], Unsealed: true, Index: 5}
	if goes(true, 7) {
		t.Error("it goes before the seal")
	}
	r.fake.applied.Group = &wire.Group{Voters: members("b"), Index: 6}
	if goes(true, 6) {
		t.Error("it goes with an entry that the others may have been rolled back to before")
	}
	if goes(false, 7) {
		t.Error("it goes by the answer of a disk that may have been given up, or abandoned")
	}
	if !goes(true, 7) {
		t.Error("it stays after the seal")
	}
}

// After a restore every member's node may keep an unlisted replica, and so have no member to answer.
func TestAnUnlistedReplicaAsksItsOwnVotersToo(t *testing.T) {
	r := newRig(&api.Shard{Members: members("ade"), Founders: members("abc")})
	r.tickUnlisted(0)
	for _, id := range []api.ReplicaID{2, 3, 4, 5} {
		if !slices.ContainsFunc(r.fake.sent, func(e *wire.Envelope) bool { return e.GetRejoinQuery().GetTo() == id }) {
			t.Errorf("replica %d is not asked", id)
		}
	}
}
