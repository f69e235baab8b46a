package catalog

import (
	"strconv"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestABurstOfNotesOfProgressLeavesNoMoreThanTheirBound(t *testing.T) {
	w := newWorld(t, 3)
	for i := range 20 * maxNoted {
		w.send(&wire.CatalogRequest{Op: &wire.CatalogRequest_Progress{Progress: &api.Progress{Name: "place" + strconv.Itoa(i)}}})
		if (i+1)%(2*maxNoted) == 0 {
			w.run(time.Second)
		}
	}
	if kept := len(w.machine.progress); kept != maxNoted {
		t.Errorf("the catalog keeps %d notes, want %d", kept, maxNoted)
	}
}
