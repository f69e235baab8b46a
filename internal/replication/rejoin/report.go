package rejoin

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// This file says what a replica waits for. The node's agent acts on that, and `status` shows it.

// Asking reports whether the replica is recovering, and waits for no node that is down.
func (m *Machine) Asking() bool {
	down := func(member *api.Member) bool { return m.node.Peer(member.Node).Down }
	return m.phase == Recovering && !slices.ContainsFunc(m.awaited(m.facts()), down)
}

// ReportStale returns nil unless the replica has lately been found stale. It then waits for the catalog,
// and not for the replicas that do not answer it.
func (m *Machine) ReportStale() *wire.Report {
	if m.node.Now() >= m.staleUntil {
		return nil
	}
	report := &wire.Report{Shard: m.record.Shard, Stale: true}
	if m.ofCatalog() {
		report.WaitingFor = slices.Clone(m.node.Standing().Unheard)
	}
	return report
}

// ReportWaiting says for whom a replica that is not normal waits, or returns nil if it is on its way.
func (m *Machine) ReportWaiting() *wire.Report {
	facts := m.facts()
	if m.phase == CatchingUp && facts.Led {
		return nil // The leader's log will do, whoever has set the target.
	}
	report := &wire.Report{Shard: m.record.Shard, Unconfirmed: m.lacksOnlyPlan(facts), Empty: m.findsNoCopy(facts)}
	if facts.PlanIsHearsay && !m.ofCatalog() {
		report.FollowedVersion = facts.Plan.Version
	}
	if report.Unconfirmed && m.ofCatalog() {
		report.WaitingFor, report.Answered = slices.Clone(m.node.Standing().Unheard), m.answerers(facts)
	}
	for _, member := range m.WithoutGivenUp(m.awaited(facts)) {
		report.WaitingFor = append(report.WaitingFor, member.Node)
	}
	for _, node := range report.WaitingFor {
		if slices.Contains(m.otherHistory, node) && !m.node.Peer(node).Down {
			report.OtherHistory = append(report.OtherHistory, node)
		}
	}
	// Without a leader, a damaged voter may be what the others wait for.
	stuck := m.phase == CatchingUp && m.record.Damaged() && contains(m.newestGroup(facts).Voting(), m.self)
	if len(report.WaitingFor) == 0 && m.phase != Recovering && !stuck {
		return nil
	}
	// No give-up is called for while it waits only for the catalog.
	onlyForCatalog := report.Unconfirmed || len(m.awaited(facts)) == 0 && len(m.waitingFor(facts)) > 0
	if m.record.Damaged() && !onlyForCatalog {
		report.WaitingDamaged = m.listedAs(facts.Plan)
	}
	return report
}

// listedAs returns the id under which an operator can give this replica up. The catalog cannot give up one that it has
// dropped. The others then wait for its successor on this node, which this one keeps from being made.
func (m *Machine) listedAs(plan *api.Shard) api.ReplicaID {
	id := m.self
	for _, member := range plan.GetMembers() {
		if m.unlisted && member.Node == m.nodeID {
			id = member.Replica
		}
	}
	return id
}
