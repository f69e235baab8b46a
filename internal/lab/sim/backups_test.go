package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A move is called off, and the learner catches up while its removal waits for a majority. The latest backup is made once it has applied that.
func TestTheBackupOfALearnerThatKnowsOfItsRemovalIsFetchedFrom(t *testing.T) {
	for seed := range uint64(2) {
		w, load := worldWithTables(t, seed, 3)
		id, _, followers := w.baseShardWith()
		backups := w.copyDisks(w.machines)
		load.startClients()
		w.sleep(time.Second)
		load.stopped = true
		var learner *machine
		w.atStepOfMove(id, followers[0], 1, func(to *machine) { learner, to.parted, to.shortOfSpace = to, id, 1 })
		w.sleep(4 * time.Second)
		followers = slices.DeleteFunc(w.holders(id), func(m *machine) bool { return m == learner || m == w.truths[id].leader().machine })
		followers[0].parted, followers[1].parted = id, id
		w.await("the removal to be logged", func() bool {
			_, _, pending := w.truths[id].leader().stored(id)
			return slices.ContainsFunc(pending, func(c *wire.GroupChange) bool { return kindOf(c) == membership.Remove })
		})
		learner.parted, learner.shortOfSpace = 0, 0
		w.await("the snapshot", func() bool { _, group, _ := learner.process.stored(id); return group.GetIndex() > 0 })
		w.sleep(200 * time.Millisecond)
		learner.stranded = api.CatalogShard // It keeps the replica for as long as it hears no news.
		followers[0].parted, followers[1].parted = 0, 0
		w.sleep(1500 * time.Millisecond)
		backups[learner] = learner.copyDisk()
		learner.stranded = 0
		w.sleep(time.Second)
		w.putBack(backups)
		w.bootAll(backups)
		w.sleep(8 * time.Second)
		w.settle("after the restore")
	}
}

// Two voters stay while the third moves twice. They and the newest member are rolled back to before they had the shard, and are the first to start.
func TestEmptyMembersDoNotVouchForAnOldVoter(t *testing.T) {
	for seed := range uint64(2) {
		w, load := worldWithTables(t, seed, 3)
		first, second, third := w.machines[0], w.machines[1], w.machines[2]
		backups := map[*machine]*disk{}
		moveOff := func(m *machine) {
			w.drain(m, time.Hour)
			w.await("the move", func() bool { return !w.view.Holders()[m.disk.node] })
			w.sleep(2 * time.Second)
		}
		for _, from := range []*machine{second, third} {
			m := w.newMachine()
			m.boot()
			w.await("the newcomer to join", func() bool { return m.process != nil })
			backups[m] = m.copyDisk()
			moveOff(from)
		}
		backups[first], backups[third] = first.copyDisk(), third.copyDisk()
		load.startClients()
		w.sleep(time.Second)
		load.stopped = true
		w.undrain(second)
		moveOff(first)
		backups[second] = second.copyDisk()
		w.undrain(third)
		moveOff(second)
		w.undrain(first)
		w.undrain(second)
		w.await("the catalog to list both as active", func() bool {
			view := third.process.host.View()
			return view.Node(first.disk.node).State == api.Node_ACTIVE && view.Node(second.disk.node).State == api.Node_ACTIVE && third.disk.view.Version == view.Version
		})
		backups[third].view = third.disk.view
		var id api.ShardID
		for _, s := range third.process.host.View().Shards() {
			if s.Kind == api.Shard_BASE && len(s.Members) == 3 {
				id = s.Id
			}
		}
		w.putBack(backups)
		first.parted, second.parted = id, id
		w.bootAll(backups)
		w.sleep(6 * time.Second)
		first.parted = 0
		w.sleep(3 * time.Second)
		second.parted = 0
		w.settle("after the restore")
	}
}

func (w *world) undrain(m *machine) {
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: m.String()}}, nil)
	w.await("the node to be active", func() bool { return w.view.Node(m.disk.node).State == api.Node_ACTIVE })
}
