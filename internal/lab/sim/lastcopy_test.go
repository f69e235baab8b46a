package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The newcomer has every write, and the catalog has heard that it votes. It has yet to hear that itself when the others are lost.
func TestALastCopyThatHasMissedItsPromotionServes(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	id, _, followers := w.baseShardWith()
	var last *machine
	w.atStepOfMove(id, followers[0], 1, func(to *machine) { last = to })
	w.onChange = func(shard api.ShardID, _ *machine, _ *wire.GroupChange) {
		if shard == id {
			last.parted = id
		}
	}
	w.await("the promotion", func() bool { return last.parted != 0 && len(w.view.Shard(id).Joining) == 0 })
	w.onChange = nil
	w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
	w.truths[id].forked = true
	w.giveUpReplicas(id, func(m *machine) bool { return m != last })
	w.sleep(2 * time.Second)
	last.parted = 0
	var stopped error
	if w.sleep(20 * time.Second); !slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return r.Shard == id && r.Term != 0 }) {
		stopped = errors.New("the shard has no leader")
	}
	xfail.Known(t, "a last copy that takes itself for a learner does not go on", stopped)
}

// In the abandoned history the other two replicas were given up. The later backup has heard that from a crash vector, and its saved view does not show it.
func TestAnAbandonedDiskGivesWayToReplicasThatItTakesForGivenUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, load := worldWithTables(t, seed, 3)
		id, last, _ := w.baseShardWith()
		monday, view := w.copyDisks(w.machines), last.disk.view
		w.forgetTruths(func(s *api.Shard) bool { return s.Id == id })
		w.truths[id].forked = true
		w.giveUpReplicas(id, func(m *machine) bool { return m != last })
		w.sleep(time.Duration(300+seed*500) * time.Millisecond)
		tuesday := last.copyDisk()
		tuesday.view = view
		w.putBack(monday)
		w.bootAll(monday)
		w.sleep(8 * time.Second)
		load.startClients()
		w.sleep(2 * time.Second)
		last.crash(true)
		last.disk, last.replaying = tuesday, true
		last.boot()
		w.sleep(5 * time.Second)
		load.stopped = true
		w.settle("beside the later backup")
	}
}
