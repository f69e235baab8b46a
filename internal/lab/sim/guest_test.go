package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rollback"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// goesOnAfterItsCopy starts a copy twice beside its paused original and a dead third node, and stops it each time.
func goesOnAfterItsCopy(t *testing.T, runs time.Duration) error {
	w, _ := worldWithTables(t, 0, 3)
	m := w.machines[0]
	switchOff(w.machines[2])
	m.twin = &twin{disk: m.copyFiles(), marker: &marker.Marker{}}
	m.swapTwins()
	w.sleep(runs)
	m.crash(false)
	m.boot()
	w.sleep(runs)
	m.crash(false)
	m.swapTwins()
	m.twin = nil
	if !w.leadsAndAnswers(api.CatalogShard, w.machines[:2]...) {
		return errors.New("the original waits for the dead node")
	}
	return nil
}

func TestACopyThatIsStartedTwiceLeavesItsOriginalAlone(t *testing.T) {
	t.Parallel()
	if err := goesOnAfterItsCopy(t, rollback.Patience/2); err != nil {
		t.Error(err)
	}
}

// Once the second node has answered the copy, it cannot rule out that the third has too, and goes on with that.
func TestACopyThatHasAskedInVainLeavesItsOriginalAlone(t *testing.T) {
	t.Parallel()
	xfail.Known(t, "a copy that has been answered counts as a reboot of its original", goesOnAfterItsCopy(t, 2*rollback.Patience))
}
