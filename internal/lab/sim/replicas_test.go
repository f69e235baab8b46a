package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// With three replicas this is the case that only an operator can decide.
func TestFiveReplicasComeBackFromAPowerCutWithoutOneNode(t *testing.T) {
	for seed := range uint64(3) {
		w := plainWorld(t, seed)
		for len(w.machines) < api.MaxReplicas {
			w.addMachine()
		}
		w.settle("at the start")
		load := newWorkload(w)
		load.createTables()
		w.settle("with tables")
		for _, name := range []string{"", users, orders} {
			w.setReplicas(name, api.MaxReplicas)
		}
		w.rest()
		load.startClients()
		w.sleep(time.Second)

		for _, m := range w.machines {
			m.crash(true)
		}
		w.othersThan(w.suspect)[0].held++ // Nobody gives up on a machine that is not the suspect.
		for _, m := range w.machines {
			m.boot()
		}
		load.stopped = true
		w.settle("after the power cut")
	}
}
