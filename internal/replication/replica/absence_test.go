package replica

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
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
		asker.inquiry.ask(absence)
		for _, question := range asker.node.sent {
			other := others[question.GetReadIndex().GetTo()]
			if terms := other.set.Terms; terms.Answer(question.GetReadIndex(), 0, 0) || terms.AnswerInPlace(question) { // As a host does.
				asker.set.Receive(other.set.Self, question)
			}
		}
		return asker.inquiry.unheardSince(absence)
	}
	if awaited := unheard(later); len(awaited) > 0 {
		t.Fatalf("without a restore it waits for %v", awaited)
	}
	if awaited := unheard(earlier); len(awaited) > 0 {
		t.Errorf("it waits for %v", awaited)
	}
}

func TestANodeAnswersInAReplicasPlaceOnlyTheInquiryAndWithItsOwnVector(t *testing.T) {
	terms := &Terms{ofCatalog: 3, byReplica: map[api.ReplicaID]*published{3: {vectorHash: 77}}}
	for _, c := range []struct {
		shard    api.ShardID
		call     uint64
		term     api.Term
		to       api.ReplicaID
		answered bool
	}{{1, 0, 0, 4, true}, {2, 0, 0, 4, false}, {1, 9, 0, 4, false}, {1, 0, 5, 4, false}, {1, 0, 0, 2, false}} {
		round := &wire.ReadIndex{From: 1, To: c.to, Term: c.term}
		e := &wire.Envelope{ToShard: c.shard, Call: c.call, Body: &wire.Envelope_ReadIndex{ReadIndex: round}}
		if terms.AnswerInPlace(e) != c.answered || c.answered && round.VectorHash != 77 {
			t.Errorf("%+v becomes %v", c, round)
		}
	}
}
