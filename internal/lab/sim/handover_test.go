package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A machine hears nothing from the catalog, which places the leaders anew since a node has joined.
func TestALeaderWithAnOlderViewDoesNotHandBack(t *testing.T) {
	for seed := range uint64(4) {
		w := plainWorld(t, seed)
		w.rest()
		newWorkload(w).createTables()
		w.rest()
		catalog := w.truths[api.CatalogShard].leader().machine
		others := w.othersThan(catalog)
		others[0].stranded = noShard
		before := map[api.ShardID]int{}
		for id, truth := range w.truths {
			before[id] = len(truth.leaders)
		}
		w.addMachine()
		w.sleep(8 * time.Second)
		for _, s := range w.view.Shards() {
			if elections := len(w.truths[s.Id].leaders) - before[s.Id]; elections > 3 {
				w.fail("shard %d had %d elections", s.Id, elections)
			}
		}
		others[0].stranded = 0
		w.rest()
	}
}
