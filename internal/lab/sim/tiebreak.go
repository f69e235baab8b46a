package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// tieAim has voters demoted soon, on enough machines for the catalog to outlast two that share a shard.
func tieAim() *aim {
	forget, lose := (*workload).forgetTie, (*workload).loseDuringOutage
	return &aim{machines: maxMachines, losses: []func(*workload){forget, forget, lose}, absentAfter: time.Second / 2}
}

// outageLasts is long enough for a demotion, and too short for the catalog to move replicas away.
const outageLasts = 1800 * time.Millisecond

// tiedWithSuspect returns the two machines that share some shard with the suspect, or else any two others.
func (w *world) tiedWithSuspect() (a, b *machine) {
	others := w.othersThan(w.suspect)
	for _, s := range w.view.Shards() {
		holders := w.holders(s.Id)
		if s.Kind == api.Shard_BASE && len(holders) == 3 && slices.Contains(holders, w.suspect) && w.chance(50) {
			others = slices.DeleteFunc(holders, func(m *machine) bool { return m == w.suspect })
		}
	}
	if w.chance(50) {
		return others[0], others[len(others)-1]
	}
	return others[len(others)-1], others[0]
}

// loseDuringOutage loses the suspect for good while another machine is off, and has been demoted.
func (w *world) loseDuringOutage() {
	returner, _ := w.tiedWithSuspect()
	back := outageLasts + w.upTo(2*time.Second)
	returner.keepDown(back, w.chance(70))
	w.faultsUntil = max(w.faultsUntil, w.now+back)
	w.inject(outageLasts, w.loseSuspect)
}

// forgetTie leaves the suspect alone with a demoted voter while the third is paused. Then the suspect's disk goes
// back to before that, and it meets only the third, which knows of nothing. That often strikes just at the promotion.
func (w *world) forgetTie() {
	const together = 3 * time.Second
	m := w.suspect
	returner, third := w.tiedWithSuspect()
	returner.keepDown(outageLasts+time.Second, w.chance(50))
	w.faultsUntil = max(w.faultsUntil, w.now+outageLasts+together+3*time.Second)
	w.inject(outageLasts, func() {
		old, thawAt := m.copyDisk(), w.now+together
		third.freeze(together)
		forget := func() {
			if w.onPromotion != nil {
				w.onPromotion = nil
				returner.keepDown(max(thawAt-w.now, 0)+2*time.Second, false)
				m.rolledBack(old)
			}
		}
		atPromotion := w.chance(50)
		w.onPromotion = func(_ api.ShardID, leader *machine) {
			if leader == m && atPromotion {
				w.after(w.upTo(50*time.Millisecond), forget)
			}
		}
		w.during(together, forget)
	})
}
