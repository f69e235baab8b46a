package sim

import (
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

func (p *process) springTrap(shard api.ShardID, e *raftpb.Entry) {
	switch change := changeIn(e); {
	case change == nil || p.truths[shard].leader() != p:
	case kindOf(change) == membership.Remove && p.onRemoval != nil:
		p.onRemoval(shard, p.machine, change.Member.Replica)
	case kindOf(change) == membership.Promote && p.onPromotion != nil:
		p.onPromotion(shard, p.machine)
	}
}
