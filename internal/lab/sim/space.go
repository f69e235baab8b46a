package sim

import "github.com/ledgerline/ledgerline/api"

// fillDisks has one node, or all, run short of space. They refuse writes and snapshots, and the promises must hold through that.
func (w *world) fillDisks() {
	victim, all := w.victim(), w.chance(40)
	for _, m := range w.machines {
		if all || m == victim {
			w.raise("the disk of "+m.String()+" is full", w.upTo(longest), &m.shortOfSpace)
		}
	}
}

func (m *machine) space() *api.Disk {
	return &api.Disk{State: min(api.Disk_State(m.shortOfSpace), api.Disk_EXHAUSTED)}
}
