package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The others are set back to just after a drained node's removal, so they ask it what it had. It has deleted that, and its log has a gap.
// Only a gap that came after the deletion leaves it unable to say so.
func TestADrainedNodeKnowsThatItsOldGapTookNothing(t *testing.T) {
	for _, mended := range []bool{true, false} {
		w, load := worldWithTables(t, 1, 4)
		load.startClients()
		id, _, followers := w.baseShardWith()
		drained := followers[0]
		if mended {
			drained.crash(false)
			drained.flipBit(drained.disk, logNames(drained.disk)[0], 600)
			drained.boot()
			w.rest()
		}
		members := w.view.Shard(id).Members
		leaving := members[slices.IndexFunc(members, func(m *api.Member) bool { return m.Node == drained.disk.node })]
		var backups map[*machine]*disk
		w.onRemoval = func(shard api.ShardID, leader *machine, removed api.ReplicaID) {
			if shard == id && removed == leaving.Replica {
				w.onRemoval = nil
				w.after(0, func() {
					leader.disk.engine.Flush()
					backups = w.copyDisks(w.othersThan(drained))
				})
			}
		}
		w.drain(drained, time.Hour)
		w.await("the drain", func() bool { return !w.holds(drained) })
		w.sleep(2 * time.Second)
		backups[drained] = drained.copyDisk()
		if !mended {
			mustDo(backups[drained].files.RemoveAll("log"))
		}
		w.putBack(backups)
		w.bootAll(backups)
		w.sleep(10 * time.Second)
		waits := slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return r.Shard == id && slices.Contains(r.WaitingFor, drained.disk.node) })
		if waits == mended {
			w.fail("the gap was mended: %v; the shard waits for its node: %v", mended, waits)
		}
		if !mended {
			drained.crash(false) // A node that goes on reporting is not held to be lost.
			w.giveUp(drained)
		}
		w.serves("after the restore")
	}
}
