package replica

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A later give-up may have come by a view or a vector, and its era must not name whoever made the earlier one.
func TestAGiveUpWhoseReplicasHaveLeftNamesNobody(t *testing.T) {
	r := foundedBy(t, 1, 2, 3)
	r.beginTerm()
	for node, want := range map[api.NodeID]uint64{3: 5, 4: 0} {
		if r.set.LastGiveUp = (&wire.Lost{Account: 5, Nodes: []api.NodeID{node}}); r.term.GivenUpBy() != want {
			t.Errorf("after a give-up of node %d, the era names account %d", node, r.term.GivenUpBy())
		}
	}
}

// Another history has other entries under the same terms.
func TestEntriesAreTakenOnlyUnderAnEqualVector(t *testing.T) {
	for _, equal := range []bool{false, true} {
		r := foundedBy(t, 1, 2, 3)
		r.rejoin.RecoverAgain()
		e := &wire.Envelope{Body: &wire.Envelope_Mend{Mend: &wire.Mend{First: 2, Last: 2, Anchor: &wire.LogEnd{Term: 1, Index: 1}, Entries: []*wire.RaftEntry{{Term: 2}}}}}
		if equal {
			e.VectorHash = r.rejoin.Hash()
		}
		if r.receive(2, e); (r.log.LastIndex() == 2) != equal {
			t.Errorf("the vectors are equal: %t, and the log ends at %d", equal, r.log.LastIndex())
		}
	}
}
