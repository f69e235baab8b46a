package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// While the catalog is down a node asks one other every two seconds or so, and only one of them is there.
func TestANodeThatAsksAroundMissesNobodyForLong(t *testing.T) {
	for seed := range uint64(40) {
		w := plainWorld(t, seed)
		w.rest()
		behind := w.othersThan(w.truths[api.CatalogShard].leader().machine)[0]
		behind.stranded = noShard
		others, newcomer := w.othersThan(behind), w.newMachine()
		newcomer.boot()
		w.await("the newcomer to join", func() bool { return newcomer.process != nil })
		for _, m := range others {
			m.crash(true)
		}
		w.sleep(time.Second)
		behind.stranded = 0
		if w.sleep(time.Duration(len(w.machines)+1) * 2500 * time.Millisecond); behind.process.host.View().Node(newcomer.disk.node) == nil {
			w.fail("%s has not been asked", behind)
		}
	}
}
