package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
)

// tieAim has voters demoted soon, on enough machines for the catalog to outlast two that share a shard.
func tieAim() *aim {
	forget, lose := (*workload).forgetTieBreak, (*workload).loseDuringOutage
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

// forgetTieBreak has the suspect go on with a demoted voter while the third is paused. Then the suspect's disk goes
// back to before that, and it meets only the third, which knows of nothing. That often strikes just at the promotion.
func (w *world) forgetTieBreak() {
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
				m.setBack(old)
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

// tieCanBeBroken reports whether a shard needs only the catalog, and no operator, to go on with its demoted voter.
func (w *world) tieCanBeBroken(shard api.ShardID) bool {
	return slices.ContainsFunc(w.processes(), func(p *process) bool {
		meta, g, pending := p.stored(shard)
		if !g.GetTieBreaks() || g.Unsealed || len(g.Voting()) != 2 || len(pending) > 0 || meta.Rejoining {
			return false
		}
		at := slices.IndexFunc(g.Voting(), func(v *api.Member) bool { return v.Node == p.node })
		givenUp := func(v *api.Member) bool { return rejoin.GivesUp(meta.Vector, v.Replica) }
		if at < 0 || !w.runs(membership.Find(g.Voters, g.Demoted)) || slices.ContainsFunc(g.Voters, givenUp) {
			return false
		}
		granted, node := w.view.Shard(shard).GetTieBreak(), w.view.Node(p.node)
		free := granted.GetGroup() < g.Index || granted.Group == g.Index && granted.Replica == g.Voters[at].Replica
		return free && !slices.Contains(node.GetFormerIncarnations(), meta.NormalIn)
	})
}
