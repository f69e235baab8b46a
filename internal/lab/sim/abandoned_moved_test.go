package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// In an abandoned history two replicas were given up. In the live one they took writes, and were then moved away.
// The third is set back to the abandoned history, their successors to before they came, and they themselves, who start late, to when they had the writes.
func TestAnAbandonedGiveUpGivesWayToReplicasThatHaveSinceMoved(t *testing.T) {
	t.Parallel()
	var lost error
	for seed := uint64(0); seed < 40 && lost == nil; seed++ {
		w, load := worldWithTables(t, seed, 8)
		if abandonedGiveUpPrevails(w, load) && w.err == nil {
			lost = errors.New("the copies of the live history are shelved")
		}
		w.err = nil // Not every seed stages it.
	}
	xfail.Known(t, "an abandoned give-up stands once the catalog has dropped its replicas", lost)
}

func abandonedGiveUpPrevails(w *world, load *workload) bool {
	catalog := w.holders(api.CatalogShard)
	at := slices.IndexFunc(w.view.Shards(), func(s *api.Shard) bool {
		return s.Kind == api.Shard_BASE && !slices.ContainsFunc(w.holders(s.Id), func(m *machine) bool { return slices.Contains(catalog, m) })
	})
	if at < 0 {
		return false
	}
	id := w.view.Shards()[at].Id
	holders := w.holders(id)
	last, former := holders[0], holders[1:]
	monday, mondayAgain, view := w.copyDisks(w.machines), w.copyDisks(w.machines), last.disk.view
	w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
	w.truths[id].forked = true
	w.giveUpReplicas(id, func(m *machine) bool { return m != last })
	w.sleep(700 * time.Millisecond)
	tuesday := last.copyDisk()
	tuesday.view = view
	w.putBack(monday)
	w.bootAll(monday)
	w.sleep(8 * time.Second)

	load.startClients()
	w.sleep(2 * time.Second)
	load.stopped = true
	w.await("the clients to finish", func() bool { return load.running == 0 })
	backups := w.copyDisks(former)
	for _, m := range former {
		w.drain(m, time.Hour)
	}
	w.await("the moves", func() bool {
		return !slices.ContainsFunc(former, func(m *machine) bool { return !w.view.Drained(m.disk.node) })
	})
	w.sleep(3 * time.Second)
	members := w.holders(id)
	if w.err != nil || !slices.Contains(members, last) {
		return false
	}

	for _, m := range members {
		backups[m] = mondayAgain[m]
	}
	backups[last] = tuesday
	w.putBack(backups)
	for _, s := range w.view.Shards() { // The abandoned disk differs in every shard that it has.
		w.truths[s.Id].forked, w.truths[s.Id].witnessed = true, 0
	}
	for _, machines := range [][]*machine{members, former} {
		for _, m := range machines {
			m.replaying = true
			m.boot()
		}
		w.sleep(12 * time.Second)
	}
	return w.err == nil && !last.hasShelved(id) && former[0].hasShelved(id) && former[1].hasShelved(id)
}
