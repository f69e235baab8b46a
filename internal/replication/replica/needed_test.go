package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// besideDemoted returns replica 1 of three, of which the third is demoted.
func besideDemoted(t *testing.T) *rig {
	r := foundedBy(t, 1, 2, 3)
	for i, c := range []*wire.GroupChange{change(membership.Demote, 3), {Kind: uint32(membership.Seal)}} {
		if r.publishNeeded(); r.set.Terms.Needed(r.shard) {
			t.Fatalf("it counts as needed after %d changes", i)
		}
		r.applied.Group = membership.After(r.applied.Group, c, 1)
	}
	r.showGroup()
	r.publishNeeded()
	return r
}

// The other voter may have applied the promotion, and gone on with the third.
func TestAReplicaIsNeededOnlyUntilItLogsAChange(t *testing.T) {
	r := besideDemoted(t)
	if !r.set.Terms.Needed(r.shard) {
		t.Fatal("one of two voters does not count as needed")
	}
	r.logs(1, change(membership.Promote, 3))
	promotion, err := r.log.Entries(r.log.LastIndex(), r.log.LastIndex()+1, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	if r.store(&raftpb.Message{Entries: promotion}, true); r.set.Terms.Needed(r.shard) {
		t.Error("it still counts as needed with a promotion in its log")
	}
}

func TestADemotedVoterIsSentOnlyWhatIsCommitted(t *testing.T) {
	r := besideDemoted(t)
	r.beginTerm()
	for to, want := range map[*wire.RaftMessage]int{{To: 2, Commit: 5}: 3, {To: 3, Commit: 5}: 1, {To: 3, Commit: 2}: 0, {To: 3, Commit: 9}: 3} {
		to.Type, to.Index, to.Entries = uint32(raftpb.MsgApp), 4, []*wire.RaftEntry{{}, {}, {}}
		if r.term.prepare(to); len(to.Entries) != want {
			t.Errorf("with %d committed, replica %d is sent %d of entries 5 to 7", to.Commit, to.To, len(to.Entries))
		}
	}
}
