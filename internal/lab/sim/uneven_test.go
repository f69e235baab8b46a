package sim

import (
	"testing"
	"time"
)

// A replica that was made after the backups cannot be made again until its forerunner has gone, so no restart names it.
func TestALaterBackupOfAReplicaThatNoRestartNamesIsStale(t *testing.T) {
	for seed := range uint64(4) {
		w, load := worldWithTables(t, seed, 3)
		id, _, _ := w.baseShardWith()
		restored, moved := w.machines, w.machines[2]
		monday := w.copyDisks(restored)
		spare := w.newMachine()
		spare.boot()
		w.await("the newcomer to join", func() bool { return spare.process != nil })
		w.drain(moved, 6*time.Second)
		w.sleep(7 * time.Second)
		w.drain(spare, time.Hour)
		w.await("the replicas to move back", func() bool { return !w.view.Holders()[spare.disk.node] })
		for range 6 {
			w.restartLeader(id)
			w.sleep(2 * time.Second)
		}
		tuesday := moved.copyDisk()
		w.putBack(monday)
		w.bootAll(monday)
		w.sleep(8 * time.Second)
		w.rest()
		load.startClients()
		w.sleep(3 * time.Second)
		moved.crash(true)
		moved.disk, moved.replaying = tuesday, true
		moved.boot()
		w.sleep(2 * time.Second)
		w.restartLeader(id)
		w.sleep(2 * time.Second)
		load.stopped = true
		w.settle("beside the later backup")
	}
}

// Every replica moves twice. Each machine is then set back so that it has one that the catalog has dropped: one of the first group, and one of the second.
func TestAnOldGroupDoesNotGoOnBesideALaterOne(t *testing.T) {
	for seed := range uint64(6) {
		w, load := worldWithTables(t, seed, 4)
		load.running++
		load.loop(w.newClient("c"))
		var backups []map[*machine]*disk
		for range 3 {
			backups = append(backups, w.copyDisks(w.machines))
			for _, m := range w.machines {
				w.drain(m, 4*time.Second)
				w.sleep(4*time.Second + time.Second/2)
			}
		}
		back := map[*machine]*disk{}
		first, second := w.machines[seed%4], w.machines[(seed+1+seed/4)%4]
		back[first], back[second] = backups[0][first], backups[1][second]
		for _, m := range w.othersThan(nil) {
			if back[m] == nil && len(back) < 3 {
				back[m] = backups[0][m]
			}
		}
		w.putBack(back)
		w.bootAll(back)
		w.sleep(10 * time.Second)
	}
}
