package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/replica"
)

// rebootBesideLost follows an act that has lost a machine for good. Once that has been absent for long, any others may reboot, and need no operator.
func (w *world) rebootBesideLost() bool {
	w.sleep(cmp.Or(w.absentAfter, replica.DefaultAbsentAfter))
	w.rest()
	w.stats.RebootsBesideLost++
	for _, p := range w.processes() {
		if w.chance(60) {
			p.machine.crash(true)
			p.machine.boot()
			if w.rebooted = nil; w.shardLacksTwo() {
				w.rest() // Only one of the two is demoted. The other and two old disks may have been a majority.
			}
		}
	}
	w.rebooted = nil // These excuse nothing.
	w.sleep(healthyLag)
	return w.settle("after reboots beside a lost machine")
}

// shardLacksTwo reports whether some shard has two members on lost machines.
func (w *world) shardLacksTwo() bool {
	return slices.ContainsFunc(w.view.Shards(), func(s *api.Shard) bool {
		return len(slices.DeleteFunc(slices.Clone(s.Members), w.runs)) >= 2
	})
}

// forgetAfterReturn has a demoted voter come back. Of some shards that the suspect leads, the third replica has logged the promotion
// and never hears that it is committed. The other two go on. Then the suspect's disk goes back, while the one that returned is away again.
func (w *world) forgetAfterReturn() {
	const away, together = 1500 * time.Millisecond, 1500 * time.Millisecond
	m, others := w.suspect, w.othersThan(w.suspect)
	returner, third := others[0], others[1]
	returner.keepDown(away, false)
	w.faultsUntil = max(w.faultsUntil, w.now+away+together+2*time.Second)
	w.inject(away-time.Second/10, func() {
		old := m.copyDisk()
		w.onPromotion = func(shard api.ShardID, leader *machine) {
			if leader == m && third.stranded == 0 {
				w.note("%s hears nothing more of the log of shard %d", third, shard)
				third.stranded = shard
			}
		}
		w.during(together, func() {
			w.onPromotion, third.stranded = nil, 0
			returner.keepDown(2*time.Second, false)
			m.setBack(old)
		})
	})
}
