package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A replica that has rebooted and logged its recovery target no longer counts as an old copy, until its machine reboots again.
// That matters only beside a damaged log, so these traps keep it catching up until there is one.

const everyShard = ^api.ShardID(0)

// holdAtTarget reboots a machine whose replicas are behind. They get their answers, and no entries until then is called.
func (l *workload) holdAtTarget(m *machine, then func()) {
	const behind, recovered = time.Second / 2, 2500 * time.Millisecond
	m.stranded = everyShard
	l.faultsUntil = max(l.faultsUntil, l.now+recovered+time.Second)
	l.during(recovered, func() { m.stranded = 0 })
	l.inject(behind, func() { m.keepDown(0, true) })
	l.inject(recovered, then)
}

// damageBesideTarget restarts the process of a replica that is catching up, and cuts the end off the suspect's log.
// If the third has reached the target, they need no operator.
func (l *workload) damageBesideTarget() {
	others := l.othersThan(l.suspect)
	behind, third := others[0], others[1]
	l.holdAtTarget(behind, func() {
		m := l.suspect
		if len(l.processes()) != 3 || len(l.machines) != 3 || !l.allHoldAll() || !third.process.hasTargetsOf(behind.process) {
			return
		}
		l.rebooted = slices.DeleteFunc(l.rebooted, func(node api.NodeID) bool { return node == behind.disk.node }) // It excuses nothing.
		behind.keepDown(l.upTo(time.Second/2), false)
		m.keepDown(l.upTo(time.Second/2), true)
		m.disk.used = map[api.ReplicaID]bool{}
		m.cutLog()
	})
}

// hasTargetsOf reports whether a process is normal in every shard, with a log that reaches the target of each replica of another that is not.
func (p *process) hasTargetsOf(other *process) bool {
	if len(p.logs.Logs()) != len(other.logs.Logs()) {
		return false
	}
	must(other.logs.Sync())
	for _, log := range p.logs.Logs()[1:] { // The first is the node's own.
		mine := &wire.ReplicaMeta{}
		wire.MustDecode(mine, log.Meta())
		theirs, _, _ := other.stored(mine.Shard)
		index, term := log.End()
		end, target := rejoin.Position{Term: api.Term(term), Index: index}, theirs.GetTarget()
		if mine.Rejoining || theirs == nil || theirs.Rejoining && (target == nil || end.Before(rejoin.Position{Term: target.Term, Index: target.Index})) {
			return false
		}
	}
	return true
}

// outliveTarget copies the suspect's disk while it is catching up. The copy comes back after later writes, beside a log that is cut short.
func (l *workload) outliveTarget() {
	l.holdAtTarget(l.suspect, func() {
		old := l.suspect.copyDisk()
		l.inject(time.Second/2, func() { l.cutTwoLogsOr(old) })
	})
}
