package sim

import "time"

// fleetSize is the most machines that a simulation has.
const fleetSize = 10

// dieInPowerCut loses the suspect in a power cut. The clients go on for a while before the operator may act.
func (w *world) dieInPowerCut() {
	w.loseSuspect()
	for _, m := range w.machines {
		m.keepDown(w.upTo(time.Second), true)
	}
	w.faultsUntil = max(w.faultsUntil, w.now+7*time.Second)
}
