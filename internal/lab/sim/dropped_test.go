package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A replica takes writes with the leader alone, and is then moved away without hearing of that from its shard. Its node hears it from the catalog.
// The members are set back to before those writes, so the replica that was dropped has the last copy.
func TestADroppedReplicaKeepsWhatTheMembersForget(t *testing.T) {
	for seed := range uint64(3) {
		w, load := worldWithTables(t, seed, 4)
		id, _, followers := w.baseShardWith()
		behind, dropped := followers[0], followers[1]
		backups := w.copyDisks(w.othersThan(dropped))
		behind.parted = id
		load.startClients()
		w.sleep(2 * time.Second)
		load.stopped = true
		w.await("the clients to finish", func() bool { return load.running == 0 })
		w.sleep(time.Second)
		held := dropped.process.replicas[id].commands

		behind.parted, dropped.parted = 0, id
		w.drain(dropped, time.Hour)
		w.await("the move", func() bool { return !slices.Contains(w.holders(id), dropped) })
		w.sleep(2 * time.Second)
		if slices.ContainsFunc(dropped.process.host.View().Shard(id).Members, func(m *api.Member) bool { return m.Node == dropped.disk.node }) {
			w.fail("%s has not heard that it was dropped", dropped)
		}

		w.putBack(backups)
		w.truths[id].witnessed, dropped.parted = held, 0
		w.bootAll(backups)
		w.serves("after the restore")
	}
}
