package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// giveUpMidMove moves a replica of the catalog. The moment that the old one is removed, the leader and the new one are cut
// off, and go on as a majority that the rest know nothing of. Then the leader is lost, and an operator gives it up at once.
func (w *world) giveUpMidMove() {
	const moveWithin = 6 * time.Second
	w.addMachine()
	drained := w.homes[oneOf(w.schedule, w.view.Shard(api.CatalogShard).Members...).Node]
	w.inject(time.Second, func() { w.drain(drained, moveWithin) })
	w.faultsUntil = max(w.faultsUntil, w.now+moveWithin)
	w.during(moveWithin, func() { w.onRemoval = nil })

	w.onRemoval = func(shard api.ShardID, leader *machine, _ api.ReplicaID) {
		if shard != api.CatalogShard {
			return
		}
		w.onRemoval = nil
		members := w.view.Shard(api.CatalogShard).Members
		newcomer := w.homes[members[len(members)-1].Node]
		apart := func(m *machine) bool { return m == leader || m == newcomer }
		w.cut("the catalog's leader and its newest replica are cut off", longest, func(from, to *machine) bool { return apart(from) != apart(to) })
		w.faultsUntil = max(w.faultsUntil, w.now+longest)
		w.inject(between(w.schedule, time.Second/10, time.Second), func() {
			w.suspect = leader
			w.loseSuspect()
			for _, p := range w.processes() {
				p.do(func() { p.host.GiveUp(&wire.Lost{Nodes: []api.NodeID{leader.disk.node}}) })
			}
		})
	}
}

// forgetMidMove aims an old disk at one step of a move. From that step on, one member hears nothing of a shard, while the others go on.
// Then their leader is rolled back. Often a voter is down and demoted meanwhile, so that a bare majority makes each step.
func (w *world) forgetMidMove() {
	const moveWithin = 8 * time.Second
	others := w.othersThan(nil)
	if w.chance(70) {
		others[0].keepDown(moveWithin+longest, w.chance(50))
	}
	w.addMachine()
	w.inject(time.Second, func() { w.drain(others[1], moveWithin) })
	w.faultsUntil = max(w.faultsUntil, w.now+moveWithin)
	w.during(moveWithin, func() { w.onChange = nil })

	steps, aimedAt := map[api.ShardID]int{}, between(w.schedule, 1, 7)
	w.onChange = func(shard api.ShardID, leader *machine, _ *wire.GroupChange) {
		if steps[shard]++; steps[shard] < aimedAt {
			return
		}
		w.onChange = nil
		w.after(0, func() {
			members := slices.DeleteFunc(w.holders(shard), func(m *machine) bool { return m == leader || m.process == nil })
			if len(members) > 0 && leader.process != nil {
				w.partAndRollBack(shard, members[0], leader, between(w.schedule, time.Second/10, time.Second))
			}
		})
	}
}

func (w *world) partAndRollBack(shard api.ShardID, behind, leader *machine, d time.Duration) {
	w.note("for %v: %s hears nothing of shard %d", d, behind, shard)
	old := leader.copyDisk()
	w.suspect, behind.parted = leader, shard
	w.faultsUntil = max(w.faultsUntil, w.now+d+2*time.Second)
	w.during(d, func() {
		leader.rolledBack(old)
		behind.parted = 0
	})
}

func (p *process) springTrap(shard api.ShardID, e *raftpb.Entry) {
	switch change := changeIn(e); {
	case change == nil || p.truths[shard].leader() != p:
	case p.onChange != nil:
		p.onChange(shard, p.machine, change)
	case kindOf(change) == membership.Remove && p.onRemoval != nil:
		p.onRemoval(shard, p.machine, change.Member.Replica)
	case kindOf(change) == membership.Promote && p.onPromotion != nil:
		p.onPromotion(shard, p.machine)
	}
}
