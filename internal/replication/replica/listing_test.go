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
	last := rejoin.Position{Term: 1, Index: 7}
	if r.dispensable() || r.isOutdone(&wire.RejoinAnswer{Current: true, Group: removed, LastTerm: 1, LastIndex: 7}, last) {
		t.Error("it goes before the seal")
	}
	sealed := membership.After(removed, &wire.GroupChange{Kind: uint32(membership.Seal)}, 6)
	if r.applied.Group = sealed; r.dispensable() || r.isOutdone(&wire.RejoinAnswer{Current: true, Group: sealed, LastTerm: 1, LastIndex: 6}, last) {
		t.Error("it goes with an entry that the others may have been set back to before")
	}
	if r.isOutdone(&wire.RejoinAnswer{Group: sealed, LastTerm: 1, LastIndex: 7}, last) {
		t.Error("it goes on the word of a disk that may have been given up, or abandoned")
	}
	if !r.isOutdone(&wire.RejoinAnswer{Current: true, Group: sealed, LastTerm: 1, LastIndex: 7}, last) {
		t.Error("it stays after the seal")
	}
}
