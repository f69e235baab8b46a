package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/internal/replication/lease"
)

// The node's last run may have made the replica too, promised for it, and been killed before its log was synced.
func TestANewReplicaKeepsStillUntilAPromiseOfItsNodesLastRunHasEnded(t *testing.T) {
	if r := foundedBy(t, 1, 2, 3); !r.normal() || r.stopPromising() != lease.PromiseTime {
		t.Errorf("it is normal: %t, and keeps still for %v", r.normal(), r.stopPromising())
	}
}

func TestARequestForAVoteAfterItsElectionEndsNoPromises(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	r.hears(raftpb.MsgHeartbeat, 2, 2)
	r.hears(raftpb.MsgVote, 3, 2)
	r.withPromise(func(p *lease.Promise) {
		if !p.Give(2, 0) {
			t.Error("the leader gets no more promises")
		}
	})
}

// If it were taken up later, it would pass for a sign that the leader has stepped down.
func TestADeferredVoteIsForgottenOnceItsSenderLeads(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	if r.hears(raftpb.MsgVote, 2, 2); r.deferredVote == nil {
		t.Fatal("a replica that is bound by a promise does not defer its vote")
	}
	if r.hears(raftpb.MsgHeartbeat, 2, 2); r.deferredVote != nil {
		t.Error("it still owes the leader a vote")
	}
}
