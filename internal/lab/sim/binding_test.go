package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A node restarts after it has answered the recovery poll, and hears a machine of the lost history before it hears of the era.
// If it took that view, its intact store would be set aside, or two nodes would stand against two.
func TestARestartEndsNoBinding(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, _ := worldWithTables(t, seed, 3+int(seed%2))
		backups, later := w.copyDisks(w.machines), w.newMachine()
		later.boot()
		w.rest()
		later.crash(false)
		later.astray = true
		w.putBack(backups)
		w.bootAll(backups)
		catalog := w.truths[api.CatalogShard]
		w.await("the catalog's election", func() bool { return catalog.leader() != nil })
		m := w.othersThan(catalog.leader().machine)[0]
		for m == later {
			m = w.othersThan(catalog.leader().machine)[0]
		}
		w.cut(m.String()+" hears only "+later.String(), 1500*time.Millisecond, func(from, to *machine) bool {
			return (from == m || to == m) && from != later && to != later
		})
		later.boot()
		m.crash(seed >= 2)
		m.boot()
		w.sleep(8 * time.Second)
		w.settle("after the restart")
	}
}
