package topology

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// A resumed snapshot must heed a witness that is merely ahead of it, in any era.
func TestOnlyWhatAHistoryHasLeftBehindIsAbandoned(t *testing.T) {
	h := History{Eras: []*api.Era{{Id: 7, After: 10, First: 100}}, Version: 105}
	for _, c := range []struct {
		era, version uint64
		abandoned    bool
	}{{0, 10, false}, {0, 11, true}, {7, 105, false}, {7, 106, false}, {8, 200, false}} {
		if h.Abandoned(c.era, c.version) != c.abandoned {
			t.Errorf("it is not so that %+v", c)
		}
	}
	if (History{Version: 5}).Abandoned(0, 6) {
		t.Error("a later version of the first era is abandoned")
	}
}
