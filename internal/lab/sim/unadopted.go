package sim

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
)

// The simulation's other restores are block-exact snapshots, or copies that were adopted. Here nobody adopts them.

// copyFiles returns the disk as a node finds it after its files were copied.
func (m *machine) copyFiles() *disk {
	d := m.copyDisk()
	d.origin = fingerprint.Copied
	return d
}

// startCopiesByMistake has every machine run on an old copy for a while, and then gives each its own disk back.
// Nothing is excused, so any answer from the copies' records breaks a promise.
func (w *world) startCopiesByMistake() {
	copies := map[*machine]*disk{}
	for _, p := range w.processes() {
		copies[p.machine] = p.machine.copyFiles()
	}
	age, lasting := 300*time.Millisecond+w.upTo(3*time.Second), between(w.schedule, 3*time.Second, 7*time.Second)
	w.faultsUntil = max(w.faultsUntil, w.now+age+lasting)
	w.inject(age, func() {
		if len(copies) == len(w.machines) {
			w.during(lasting, w.runOn(copies))
		}
	})
}

// runOn reboots some machines from other disks, and returns what reboots them from their own again.
func (w *world) runOn(disks map[*machine]*disk) (undo func()) {
	swap := func() {
		for _, m := range w.machines {
			if disks[m] != nil {
				m.crash(true)
				m.marker.Forget() // Its process may have been down already.
				m.disk, disks[m] = disks[m], m.disk
				w.rebooted = append(w.rebooted, m.disk.node)
				w.note("%s gets another disk (a copy: %v)", m, m.disk.origin != fingerprint.Own)
			}
		}
		w.bootAll(disks)
	}
	swap()
	return swap
}
