package replica

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// After a restore the catalog may have dropped a voter whose removal the shard commits only now. The others then still need its vote.
func TestARemovedVoterStaysUntilItsRemovalIsSealed(t *testing.T) {
	voters := []*api.Member{{Replica: 1}, {Replica: 2}}
	removed := membership.After(&wire.Group{Voters: voters}, &wire.GroupChange{Kind: uint32(membership.Remove), Member: voters[0]}, 5)
	r := &replica{id: 1, applied: &wire.Applied{Group: removed}}
	r.unlisted, r.rejoin = true, rejoin.Resume(1, nil)
	if r.dispensable() || r.leftBehind(&wire.RejoinAnswer{Group: removed}) {
		t.Error("it goes before the seal")
	}
	if r.applied.Group = membership.After(removed, &wire.GroupChange{Kind: uint32(membership.Seal)}, 6); !r.dispensable() {
		t.Error("it stays after the seal")
	}
}
