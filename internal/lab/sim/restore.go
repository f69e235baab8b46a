package sim

import (
	"slices"
	"time"
)

// restoreAll sets every machine back to a backup of its own. That loses writes, so it comes after the history has
// been judged, and one thing is asked of it: that every index ends up with just the entries that its table calls for.
func (w *world) restoreAll(load *workload) {
	if len(w.machines) < 4 || len(w.processes()) < len(w.machines) {
		return // With three machines, the latest backup has every shard.
	}
	version := w.view.Version
	backups := map[*machine]*disk{}
	load.random = nil // Their clients change the catalog, and could not be told that it has forgotten.
	load.startClients()
	for i, m := range w.othersThan(nil) {
		w.sleep(w.upTo(100 * time.Millisecond))
		if i == len(w.machines)-1 {
			w.sleep(w.upTo(3 * time.Second))
		}
		backups[m] = m.copyDisk()
	}
	if w.view.Version == version && !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.process == nil }) {
		w.note("every machine is restored from its backup")
		w.stats.Restores++
		for _, m := range w.machines {
			m.crash(true)
			m.disk = backups[m]
		}
		for id, old := range w.truths {
			w.truths[id] = newTruth()
			w.truths[id].partial = true
			w.truths[id].altered = old.altered // The verdict on that is applied again.
		}
		// New writes get the time to overtake the lost ones.
		w.fetchesHeldUntil = w.now + w.upTo(8*time.Second)
		for _, m := range w.machines {
			m.boot()
		}
		w.sleep(w.fetchesHeldUntil - w.now + w.upTo(time.Second))
	}
	load.stopped = true
	if w.await("the clients to finish", func() bool { return load.running == 0 }) {
		w.sleep(healthyLag)
		w.rest()
		w.verifyIndexes()
	}
}
