package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The others are rolled back to just after a drained node's removal, so they ask it what it had. It has deleted that, and its log has a gap.
// Only a gap that came after the deletion leaves it unable to say so, also once no start finds that gap any more.
func TestADrainedNodeKnowsThatItsOldGapTookNothing(t *testing.T) {
	t.Parallel()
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
		backups := w.backUpAtRemoval(id, drained)
		backups[drained] = drained.copyDisk()
		if !mended {
			mustDo(backups[drained].files.RemoveAll("log"))
		}
		w.putBack(backups)
		w.bootAll(backups)
		w.sleep(10 * time.Second)
		waits := func() bool { return w.waitsForNode(id, drained) }
		if waits() == mended {
			w.fail("the gap was mended: %v; the shard waits for its node: %v", mended, waits())
		}
		if !mended {
			load.stopped = true
			if w.sleep(time.Minute); len(w.openLogs(drained.image()).Damage()) > 0 {
				t.Fatal("the damaged segment has not been dropped")
			}
			drained.crash(false)
			drained.boot()
			if w.sleep(5 * time.Second); !waits() {
				w.fail("the wait has ended, since %s has restarted and no longer finds its gap", drained)
			}
			drained.crash(false) // A node that goes on reporting is not held to be lost.
			w.giveUp(drained)
		}
		w.serves("after the restore")
	}
}

// backUpAtRemoval drains a machine, and returns the others' disks as they were just after its removal from a shard.
func (w *world) backUpAtRemoval(id api.ShardID, drained *machine) (backups map[*machine]*disk) {
	members := w.view.Shard(id).Members
	leaving := members[slices.IndexFunc(members, func(m *api.Member) bool { return m.Node == drained.disk.node })]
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
	return backups
}

func (w *world) waitsForNode(id api.ShardID, m *machine) bool {
	return slices.ContainsFunc(w.reports(), func(r *wire.Report) bool { return r.Shard == id && slices.Contains(r.WaitingFor, m.disk.node) })
}

// Here no summary accounts for the gap, so the node doubts every replica that it had. It can still say that one was not lost, if that was whole
// again before it was drained away or given up. It cannot if the replica was still damaged then, or after a second gap, since either may hide a later replica.
func TestANodeKnowsThatAReplicaWhichOutlivedItsGapWasNotLost(t *testing.T) {
	t.Parallel()
	cutShort := func(d *disk) {
		names := logNames(d)
		last := names[len(names)-1]
		content := readFile(d.files, last)
		writeFile(d.files, last, content[:usedBytes(content)-128])
		d.used = map[api.ReplicaID]bool{}
	}
	for seed, how := range []string{"made good", "not made good", "followed by another", "made good before a give-up"} {
		w, load := worldWithTables(t, uint64(seed), 4)
		load.startClients()
		id, _, followers := w.baseShardWith()
		drained := followers[0]
		drained.crash(false)
		if cutShort(drained.disk); how != "not made good" {
			drained.boot()
			w.rest()
		}
		var backups map[*machine]*disk
		if how == "made good before a give-up" {
			backups = w.copyDisks(w.othersThan(drained))
			w.giveUpReplicas(id, func(m *machine) bool { return m == drained })
			w.drainAll([]*machine{drained}, time.Hour)
		} else {
			backups = w.backUpAtRemoval(id, drained)
		}
		drained.boot()
		w.sleep(3 * time.Second)
		if backups[drained] = drained.copyDisk(); how == "followed by another" {
			cutShort(backups[drained])
		}
		w.putBack(backups)
		w.bootAll(backups)
		w.sleep(10 * time.Second)
		if waits := w.waitsForNode(id, drained); waits == strings.HasPrefix(how, "made good") {
			w.fail("the gap was %s; the shard waits for its node: %v", how, waits)
		} else if waits {
			drained.crash(false)
			w.acceptLoss(&wire.Lost{Nodes: []api.NodeID{drained.disk.node}})
			w.giveUp(drained)
		}
		load.stopped = true
		w.serves("after the restore")
	}
}

// Every start finds a gap again until its segment is dropped. It must not make a mere restart wait for a dead partner.
func TestAGapThatWasMadeGoodLeavesTheMarkerInForce(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	m := w.machines[0]
	m.crash(false)
	m.flipBit(m.disk, logNames(m.disk)[0], 600)
	m.boot()
	w.rest()
	w.machines[1].crash(true)
	m.crash(false)
	m.boot()
	w.serves("after the restart")
}

// Two logs lose their ends with the power, and the third never had those entries. Nobody may lead without them.
func TestTwoLogsThatAreCutShortKnowIt(t *testing.T) {
	t.Parallel()
	for _, oneIsOld := range []bool{false, true} {
		w, load := worldWithTables(t, 1, 3)
		pair, third := w.machines[:2], w.machines[2]
		third.crash(false)
		before := w.copyDisks(pair)
		load.startClients()
		w.sleep(2 * time.Second)
		load.stopped = true
		whole := map[*machine]*disk{}
		for i, m := range pair {
			m.crash(true)
			whole[m] = m.image()
			end := readFile(m.disk.files, "log.end")
			if m.disk = before[m]; i > 0 || !oneIsOld {
				writeFile(m.disk.files, "log.end", end)
				syncDir(m.disk.files, "/")
			}
		}
		for _, m := range w.machines {
			m.boot()
		}
		w.sleep(10 * time.Second)
		for _, m := range pair {
			m.crash(true)
			m.disk = whole[m]
			m.boot()
		}
		w.serves("with the whole logs")
	}
}

// Two logs lose different frames, and the third is sound. After a quiet spell, summaries say what those frames had.
func TestTwoLogsThatAreDamagedInTheirLastSecondMendThemselves(t *testing.T) {
	t.Parallel()
	stopsAfter := func(busy, quiet time.Duration) error {
		w, load := worldWithTables(t, 1, 3)
		id, _, _ := w.baseShardWith()
		load.startClients()
		w.sleep(busy)
		var harms []func()
		for _, m := range w.machines[:2] {
			w.sleep(100 * time.Millisecond)
			name := slices.Max(logNames(m.disk))
			at := usedBytes(readFile(m.disk.files, name)) - 128
			harms = append(harms, func() { m.flipBit(m.disk, name, at) })
		}
		w.sleep(50 * time.Millisecond)
		load.stopped = true
		w.sleep(quiet)
		for _, m := range w.machines {
			m.crash(false)
		}
		for _, harm := range harms {
			harm()
		}
		for _, m := range w.machines {
			m.boot()
		}
		if w.sleep(10 * time.Second); !w.leadsAndAnswers(id, w.machines...) {
			return errors.New("a shard is down, though all its nodes run")
		}
		return nil
	}
	if err := stopsAfter(time.Second/2, 3*time.Second); err != nil {
		t.Fatalf("even after a quiet spell, %v", err)
	}
	stopped := stopsAfter(time.Second/2, 0)
	if stopped == nil { // That second's summaries came between the damage and the crash. Half a second later they cannot.
		stopped = stopsAfter(time.Second, 0)
	}
	xfail.Known(t, "two logs that are damaged in their last second stop their shards", stopped)
}
