package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// rebootBesideLost follows an act that has lost a machine for good. Once that has been absent for long,
// any others may reboot in turn, and need no operator. If they reboot together, the operator may act only for a shard of which they are a majority.
func (w *world) rebootBesideLost() bool {
	absentAfter, pace := cmp.Or(w.absentAfter, shard.DefaultAbsentAfter), time.Duration(100)
	w.sleep(absentAfter)
	for _, s := range w.view.Shards() { // A leader that has yet to demote it goes by its own clock, which may be slow.
		lost := func(v *api.Member) bool { return !w.runs(v) }
		if leader := w.truths[s.Id].leader(); leader != nil && leader.alive() {
			if _, group, _ := leader.stored(s.Id); slices.ContainsFunc(group.Voting(), lost) {
				pace = min(pace, 100+leader.drift)
			}
		}
	}
	w.sleep(absentAfter*100/pace - absentAfter)
	w.rest()
	w.stats.RebootsBesideLost++
	together := w.chance(30)
	w.rebooted = nil
	for _, p := range w.processes() {
		if w.chance(60) {
			p.machine.crash(true)
			p.machine.boot()
			if !together {
				w.rebooted = nil // This excuses nothing.
				if !w.settle("after reboots beside a lost machine") {
					return false
				}
				w.rest()
			}
		}
	}
	w.sleep(healthyLag)
	return w.settle("after reboots beside a lost machine")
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
			m.rolledBack(old)
		})
	})
}
