package rejoin

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// a has missed the move from c to d. The node of c may never answer again, so it is not enough that Deleted would find c gone.
func TestAGiveUpOfAMajorityTakesTheVotersThatThePlanHasDropped(t *testing.T) {
	for givenUp, want := range map[string]string{"bd": "bcd", "b": "b"} {
		plan := &api.Shard{Members: members("abd"), Version: 9}
		for _, m := range plan.Members {
			m.GivenUp = contains(members(givenUp), m.Replica)
		}
		if lost := list("", Resume(replica("a"), nil).LostBy(plan, &wire.Group{Voters: members("abc")})); lost != want {
			t.Errorf("the plan gives up %s, and the replica %s", givenUp, lost)
		}
	}
}
