package replica

import (
	"errors"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// unheeded is an absence that takes no note of an inquiry's end.
type unheeded struct{ Absence }

func (unheeded) SetCatalogHeard(uint64) {}

// The catalog has replica 4 on node 3. That node is restored to when it had replica 3, and so cannot make the voter.
func TestAnInquiryDoesNotWaitForAVoterWhoseNodeHoldsAnEarlierReplica(t *testing.T) {
	const absence = 1
	catalog := func(version uint64, voters []*api.Member) *api.Shard {
		return &api.Shard{Id: api.CatalogShard, Kind: api.Shard_CATALOG, Version: version, Members: voters, Founders: voters}
	}
	earlier, later := catalog(1, members(1, 2, 3)), catalog(9, members(1, 2, 4))
	later.Members[2].Node = 3
	unheard := func(onThird *api.Shard) []*api.Member {
		asker := rigOf(t, later, later.Members[0], 1)
		others := map[api.ReplicaID]*rig{2: rigOf(t, later, later.Members[1], 2), 4: rigOf(t, onThird, onThird.Members[2], 3)}
		asker.set.Absence = unheeded{}
		asker.inquire(absence)
		for _, question := range asker.node.sent {
			other := others[question.GetReadIndex().GetTo()]
			if other.set.Terms.Answer(question.GetReadIndex(), 0) { // A host drops a question that this does not answer.
				asker.set.Receive(other.set.Self, question)
			}
		}
		return asker.unheardSince(absence)
	}
	if awaited := unheard(later); len(awaited) > 0 {
		t.Fatalf("without a restore it waits for %v", awaited)
	}
	var waits error
	for _, m := range unheard(earlier) {
		if m.Replica != 4 {
			t.Fatalf("it waits for %v", m)
		}
		waits = errors.New("the voter's node has the question, and does not answer")
	}
	xfail.Known(t, "an absence waits for a voter that its restored node cannot make", waits)
}
