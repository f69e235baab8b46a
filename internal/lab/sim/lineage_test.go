package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// abandon has every machine reboot some times, and then sets all back. It returns their disks from before and after the reboots.
func (w *world) abandon(rounds int, inTurn bool) (monday, tuesday map[*machine]*disk) {
	return w.abandonUntil(rounds, inTurn, func() {})
}

func (w *world) abandonUntil(rounds int, inTurn bool, beforeRestore func()) (monday, tuesday map[*machine]*disk) {
	monday = w.copyDisks(w.machines)
	for range rounds {
		for _, m := range w.machines {
			if m.reboot(); inTurn {
				w.awaitRejoined()
			}
		}
		if !inTurn {
			w.awaitRejoined()
		}
	}
	tuesday = w.copyDisks(w.machines)
	again := map[*machine]*disk{}
	for _, m := range w.machines { // No view is to show the fork.
		tuesday[m].view = monday[m].view
		disk := m.disk
		m.crash(true)
		m.disk = monday[m]
		again[m], m.disk = m.image(), disk
	}
	beforeRestore()
	w.putBack(monday)
	w.bootAll(monday)
	w.sleep(8 * time.Second)
	return again, tuesday
}

func TestAnAbandonedHistoryOfManyRestartsSupersedesNobody(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	_, tuesday := w.abandon(10, false)
	live, m := w.machines[0], w.machines[2]
	process := live.process
	m.crash(true)
	m.disk, m.replaying = tuesday[m], true
	m.boot()
	w.sleep(10 * time.Second)
	if live.process != process {
		w.fail("%s has been superseded by its own abandoned past", live)
	}
	w.serves("beside an abandoned disk")
}

// An abandoned disk empties an old one. The intact one must not believe the emptied one against itself.
func TestAnEmptiedReplicaCondemnsNobody(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	monday, tuesday := w.abandon(1, false)
	intact, old, abandoned := w.machines[0], w.machines[1], w.machines[2]
	for _, m := range w.machines {
		m.crash(true)
	}
	own := abandoned.image()
	old.disk, old.replaying, abandoned.disk, abandoned.replaying = monday[old], true, tuesday[abandoned], true
	old.boot()
	abandoned.boot()
	w.sleep(time.Second / 3)
	intact.boot()
	w.sleep(5 * time.Second)
	if rebuilds := intact.process.host.Stats().Rebuilds; rebuilds > 0 {
		w.fail("%s has emptied %d intact replicas", intact, rebuilds)
	}
	abandoned.crash(true)
	abandoned.disk = own
	abandoned.boot()
	w.serves("once the abandoned disk is gone")
}

// If the emptied one refused the intact one, the operator would be told to give up the only good copy.
func TestAnEmptiedReplicaRefusesNobodyBecauseOfAnOldDisk(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	id, _, _ := w.baseShardWith()
	monday, tuesday := w.abandon(1, false)
	old, abandoned := w.machines[1], w.machines[2]
	for _, m := range w.machines {
		m.crash(true)
	}
	old.disk, old.replaying, abandoned.disk, abandoned.replaying = monday[old], true, tuesday[abandoned], true
	old.boot()
	abandoned.boot()
	// The intact node answers the poll, but its replica of the catalog hears nothing.
	w.machines[0].parted = api.CatalogShard
	w.machines[0].boot()
	w.await("the old replica of the catalog to be emptied", func() bool {
		_, group, _ := old.process.stored(api.CatalogShard)
		return group.GetIndex() == 0
	})
	for _, s := range w.view.Shards() {
		if meta, _, _ := old.process.stored(s.Id); len(meta.GetRestarts()) > 0 {
			w.fail("%s holds others to the restarts of %s, whose history was abandoned", old, abandoned)
		}
	}
	if w.sleep(time.Second); old.hasShelved(id) {
		w.fail("a table's replica has given way to an old disk before its view was confirmed")
	}
}

// The power fails again as a restored shard begins to serve, and one machine comes back on a disk of the abandoned history.
func TestTheFirstWritesAfterARestoreAreNotAbandoned(t *testing.T) {
	t.Parallel()
	for _, served := range []time.Duration{2, 5, 10, 15, 20, 30, 50, 75, 100, 200} {
		served *= time.Millisecond
		w, _ := worldWithTables(t, 1, 3)
		id, _, _ := w.baseShardWith()
		monday := w.copyDisks(w.machines)
		for _, m := range w.machines {
			m.reboot()
			w.awaitRejoined()
		}
		abandoned := w.machines[2]
		tuesday := abandoned.copyDisk()
		tuesday.view = monday[abandoned].view // No view is to show the fork.
		w.putBack(monday)
		w.bootAll(monday)
		for began := w.now; w.truths[id].leader() == nil && w.now < began+time.Minute; {
			w.sleep(time.Millisecond)
		}
		w.sleep(served)
		for _, m := range w.machines {
			m.crash(true)
			m.replaying = true
		}
		abandoned.disk = tuesday
		for _, m := range w.machines {
			m.boot()
		}
		if w.sleep(5 * time.Second); w.machines[0].hasShelved(id) && w.machines[1].hasShelved(id) {
			w.fail("both intact replicas have been emptied, after %v of service", served)
		}
	}
}

// The two old disks meet first. One is emptied, takes the other's crash vector, and passes it on.
func TestAnEmptiedReplicaSupersedesNobody(t *testing.T) {
	t.Parallel()
	if err := relayAbandonedVector(t, 0); err != nil {
		t.Error(err)
	}
}

func TestAnEmptiedReplicaSupersedesNobodyWhoseClockWasOnceAhead(t *testing.T) {
	t.Parallel()
	if err := relayAbandonedVector(t, time.Hour); err != nil {
		t.Error(err)
	}
}

func relayAbandonedVector(t *testing.T, rolledBack time.Duration) error {
	w, _ := worldWithTables(t, 1, 3)
	live, old, abandoned := w.machines[0], w.machines[1], w.machines[2]
	live.jumpClockBy(rolledBack)
	monday, tuesday := w.abandonUntil(3, true, func() { live.jumpClockBy(-rolledBack) })
	process := live.process
	old.crash(true)
	abandoned.crash(true)
	old.disk, old.replaying, abandoned.disk, abandoned.replaying = monday[old], true, tuesday[abandoned], true
	live.parted = api.CatalogShard // The two old disks meet alone, though its node answers their poll.
	old.boot()
	abandoned.boot()
	w.await("the old replica of the catalog to be emptied", func() bool { return old.process.host.Stats().Rebuilds > 0 })
	w.sleep(time.Second)
	live.parted = 0
	w.sleep(10 * time.Second)
	if live.process.host.Stats().Rebuilds > 0 {
		t.Errorf("%s has emptied intact replicas", live)
	}
	if live.process != process {
		return fmt.Errorf("%s has been superseded by its own abandoned past", live)
	}
	// The catalog's log on the abandoned disk shows a fork, and neither side has a majority that can vouch for itself.
	abandoned.crash(true)
	w.giveUpMachine(abandoned)
	w.serves("without the abandoned disk")
	return nil
}

// A damaged replica asks every member for the entries that it has lost, and a disk of an abandoned history has others under the same terms.
// The simulation compares all that replicas apply. Some seeds end in a wait, since one disk is damaged and another is old.
func TestADamagedLogIsNotMendedFromAnAbandonedHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w, load := worldWithTables(t, seed, 3)
		live, damaged, abandoned := w.machines[0], w.machines[1], w.machines[2]
		monday := w.copyDisks(w.machines)
		for _, m := range w.machines {
			m.reboot()
		}
		w.awaitRejoined()
		load.startClients()
		w.sleep(4 * time.Second)
		load.stopped = true
		w.await("the clients", func() bool { return load.running == 0 })
		tuesday := abandoned.copyDisk()
		tuesday.view = monday[abandoned].view // No view is to show the fork.
		w.putBack(monday)
		w.bootAll(monday)
		w.awaitRejoined()
		load.startClients()
		w.sleep(2 * time.Second)
		load.stopped = true
		w.await("the clients", func() bool { return load.running == 0 })
		w.sleep(3 * time.Second)
		damaged.crash(false)
		damaged.flipLogBit(damaged.disk)
		abandoned.crash(true)
		abandoned.disk, abandoned.replaying = tuesday, true
		live.process.freeze(time.Second)
		abandoned.boot()
		damaged.boot()
		w.sleep(10 * time.Second)
	}
}

// An emptied replica holds others to the history that it was emptied for. Then that is abandoned in its turn.
func TestAnEmptiedReplicaHoldsUpNoRestore(t *testing.T) {
	t.Parallel()
	w, _ := worldWithTables(t, 1, 3)
	id, _, _ := w.baseShardWith()
	monday := w.copyDisks(w.machines)
	for _, m := range w.machines {
		m.reboot()
	}
	w.awaitRejoined()
	w.sleep(time.Second)
	emptied := w.machines[2]
	emptied.crash(true)
	emptied.disk, emptied.parted = monday[emptied], id
	emptied.boot()
	w.sleep(time.Second) // Its view must be confirmed, and a stranded machine hears nothing of the catalog.
	emptied.parted, emptied.stranded = 0, id
	w.await("the old replica to be emptied", func() bool { return emptied.hasShelved(id) })
	w.sleep(time.Second)
	if meta, group, _ := emptied.process.stored(id); len(meta.Restarts) == 0 || group.GetIndex() > 0 {
		t.Fatalf("it has the group %v, and the restarts %v", group, meta.Restarts)
	}
	delete(monday, emptied)
	w.putBack(monday)
	emptied.stranded = 0
	w.bootAll(monday)
	w.sleep(time.Second)
	w.serves("beside an emptied replica")
}

// Nothing tells this from a restore that was meant. By the time that the intact disks are back, the others may have taken writes.
func TestAnOwnDiskKeepsItsWritesBesideSnapshotsThatWereStartedByMistake(t *testing.T) {
	t.Parallel()
	w, load := worldWithTables(t, 1, 3)
	id, snapshots := w.view.TableNamed(orders).Ranges[0].Shard, w.copyDisks(w.machines)
	load.startClients()
	w.sleep(time.Second)
	load.stopped = true
	w.await("the clients to finish", func() bool { return load.running == 0 })
	own, written := w.copyDisks(w.machines), w.copyOn(w.machines[0], id).reach
	w.putBack(snapshots)
	w.bootAll(snapshots)
	w.sleep(8 * time.Second)
	m := w.machines[0]
	m.crash(true)
	m.disk, m.replaying = own[m], true
	m.boot()
	w.sleep(5 * time.Second)
	w.settle("beside the own disk")
	keeps := func(c storedCopy) bool { return c.Shard == id && c.Shelved && w.truths[id].descends(c.reach, written) }
	if !slices.ContainsFunc(w.copiesOn(m.image()), keeps) || m.process.host.Shelved() == 0 {
		w.fail("%s does not keep, and report, the writes that only it has", m)
	}
	var shelved error
	if m.hasShelved(id) {
		shelved = fmt.Errorf("the records that only %s has are shelved", m)
	}
	xfail.Known(t, "a cluster goes on from snapshots that were started by mistake", shelved)
}

// Nobody waits for a machine that the backups have drained. If it was refilled since, it must do no harm when it returns.
func TestADrainedMachineOfALostHistoryReturnsHarmlessly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, load := worldWithTables(t, seed, 4)
		m := w.machines[seed]
		w.drain(m, 20*time.Second)
		w.await("the drain", func() bool { return !w.view.Holders()[m.disk.node] })
		w.sleep(2 * time.Second)
		backups := w.copyDisks(w.othersThan(m))
		w.await("the refill", func() bool { return w.view.Holders()[m.disk.node] })
		w.sleep(5 * time.Second)
		m.crash(true)
		m.astray = true
		w.putBack(backups)
		w.bootAll(backups)
		load.startClients()
		w.sleep(8 * time.Second)
		w.serves("without it")
		others := w.processes()
		m.boot()
		w.sleep(15 * time.Second)
		for _, p := range others {
			if p.machine.process != p || p.host.Stats().Rebuilds > 0 {
				w.fail("%s was harmed", p.machine)
			}
		}
		w.serves("with it")
	}
}

// Nothing is restored. Two machines lose power while the third is behind, and each loses other entries.
// The one current replica has nothing to lend, and must not keep the two from mending each other.
func TestTwoRebootedLogsMendEachOtherBesideAReplicaThatIsBehind(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w, load := worldWithTables(t, seed, 3)
		pair := w.machines[:2]
		w.machines[2].crash(false)
		load.startClients()
		w.sleep(time.Second)
		for _, m := range pair {
			must(m.process.logs.Sync())
			m.crash(true)
		}
		load.stopped = true
		for i := range 40 {
			damaged, images := pair[i%2], map[*machine]*disk{}
			for _, m := range w.machines {
				images[m] = m.image()
			}
			if damaged.flipLogBit(images[damaged]); w.canMend(images) && w.keepEveryEntry(images[pair[0]], images[pair[1]]) {
				w.mendable, damaged.disk.files = true, images[damaged].files
			}
		}
		for _, m := range w.machines {
			m.boot()
		}
		w.sleep(9 * time.Second)
		for _, r := range w.reports() {
			if len(r.WaitingFor) > 0 {
				w.fail("shard %d waits for nodes %v", r.Shard, r.WaitingFor)
			}
		}
	}
}

// keepEveryEntry reports whether each entry that one of the disks has lost is on another. canMend looks only at a log's first hole.
func (w *world) keepEveryEntry(disks ...*disk) bool {
	byShard := map[api.ShardID][]*raftlog.Log{}
	for _, d := range disks {
		for _, l := range w.openLogs(&disk{files: d.files.CrashClone(vfs.CrashCloneCfg{})}).Logs()[1:] {
			meta := &wire.ReplicaMeta{}
			wire.MustDecode(meta, l.Meta())
			byShard[meta.Shard] = append(byShard[meta.Shard], l)
		}
	}
	for _, logs := range byShard {
		for _, l := range logs {
			end, term := l.End()
			for i := l.LastIndex() + 1; i <= end; i++ {
				hole := raftlog.Hole{First: i, Last: i, Anchor: end, AnchorTerm: term}
				if !slices.ContainsFunc(logs, func(other *raftlog.Log) bool { return len(other.Lend(hole, 1)) == 1 }) {
					return false
				}
			}
		}
	}
	return true
}
