package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// A majority is rolled back to before some others had a vote. Their nodes answer the catalog's recovery poll at once, but their replicas only much later.
// They have all that the majority has forgotten, so it must wait for them.
func TestAnOldMajorityAsksThoseWhoseVotesItHasForgotten(t *testing.T) {
	t.Parallel()
	for name, stage := range map[string]func(*world, api.ShardID) (backups map[*machine]*disk){
		"one that was demoted": func(w *world, id api.ShardID) map[*machine]*disk {
			holders := w.holders(id)
			holders[0].crash(false)
			w.sleep(shard.DefaultAbsentAfter + 2*time.Second)
			defer holders[0].boot()
			return w.copyDisks(holders[1:])
		},
		"two that have joined since": func(w *world, id api.ShardID) map[*machine]*disk {
			defer w.setReplicas(orders, api.MaxReplicas)
			return w.copyDisks(w.holders(id))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := plainWorld(t, 1, func(s *settings) { s.aim = aimAt(5) })
			load := newWorkload(w)
			load.createTables()
			w.rest()
			w.setReplicas(orders, api.DefaultReplicas)
			w.rest()
			id, _, _ := w.baseShardWith()
			backups := stage(w, id)
			w.rest()
			load.startClients()
			w.sleep(2 * time.Second)
			load.stopped = true
			w.await("the clients to finish", func() bool { return load.running == 0 })
			late := slices.DeleteFunc(w.holders(id), func(m *machine) bool { return backups[m] != nil })
			w.putBack(backups)
			for _, m := range late {
				m.parted = id
				w.during(10*time.Second, func() { m.parted = 0 })
			}
			w.bootAll(backups)
			w.sleep(10 * time.Second)
			w.serves("once they have answered")
		})
	}
}
