package replica

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/wire"
)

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
