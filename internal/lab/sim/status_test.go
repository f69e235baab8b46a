package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The node gets its leaderships back some seconds after it has caught up.
func TestAStatusThatHasPassedAfterARestartDoesNotFailAgain(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	problems := func() (found []string) {
		answered := false
		ask := &wire.CatalogRequest{Op: &wire.CatalogRequest_Status{Status: &api.StatusRequest{}}}
		w.operator.askCatalog(ask, func(reply *wire.CatalogReply, _ *api.Error) {
			found, answered = reply.Status.Problems, true
		})
		w.await("the status", func() bool { return answered })
		return found
	}
	for turn := range 9 {
		m := w.machines[turn%3]
		m.crash(false)
		w.sleep(w.upTo(time.Second))
		m.boot()
		for end := w.now + settleTimeout; w.err == nil && len(problems()) > 0; {
			if w.now > end {
				w.fail("the status never passes")
			}
		}
		for end := w.now + 5*time.Second; w.err == nil && w.now < end; w.sleep(w.upTo(50 * time.Millisecond)) {
			if found := problems(); len(found) > 0 {
				w.fail("the status fails again: %q", found)
			}
		}
	}
}
