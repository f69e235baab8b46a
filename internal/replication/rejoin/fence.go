package rejoin

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// This file keeps earlier incarnations out: replicas heed each other only under equal crash vectors,
// exchange those that differ, and discount whatever a fenced incarnation has said.

const tellInterval = shard.TickInterval / 10

// Heeds reports whether a message of Raft counts. If its sender has another vector, the two begin to exchange them.
func (m *Machine) Heeds(from api.NodeID, sender api.ReplicaID, vectorHash uint64) bool {
	if vectorHash == m.hash {
		return m.InRaft()
	}
	m.tellVectorSoon(from, sender)
	return false
}

// tellVectorSoon paces what may be repeated without end.
func (m *Machine) tellVectorSoon(node api.NodeID, to api.ReplicaID) {
	if now := m.node.Now(); now >= m.tellAt {
		m.tellAt = now + tellInterval
		m.tellVector(node, to)
	}
}

func (m *Machine) tellVector(node api.NodeID, to api.ReplicaID) {
	if m.unsynced > 0 || m.accuser != nil {
		return
	}
	told := &wire.CrashVector{From: m.self, To: to, Vector: m.vector, Lineage: m.lineage(), Plan: m.planOfGiveUps()}
	m.do.Send(node, &wire.Envelope{Body: &wire.Envelope_CrashVector{CrashVector: told}})
}

// ReceiveVector takes another replica's vector, and answers if the sender still lacks something. That ends once the two
// are equal. They never will be if either replica is given up, so there is no answer then.
func (m *Machine) ReceiveVector(from api.NodeID, v *wire.CrashVector, hash uint64) {
	other := peer{from, v.From, v.Lineage, v.Vector, v.Plan}
	if v.To != m.self || !m.meet(other).heeds() {
		return
	}
	m.mergeFrom(other)
	if hash != m.hash && !GivesUp(v.Vector, m.self) && m.phase != GivenUp && !m.IsGivenUp(v.From) {
		m.tellVector(from, v.From)
	}
}

// mergeFrom takes in the vector of a replica that is heeded.
func (m *Machine) mergeFrom(other peer) {
	// While the catalog works, only its views give its replicas up. A view names the account that asked for the
	// give-up, which the node can judge, and a vector does not.
	if m.ofCatalog() && m.node.Standing().Led && GivesUp(other.vector, m.self) {
		return
	}
	before := m.phase
	fenced := m.merge(other.replica, other.vector)
	if len(fenced) == 0 {
		return
	}
	if slices.ContainsFunc(fenced, m.IsGivenUp) && other.plan.GetVersion() > m.record.stored.PlanAtGiveUp.GetVersion() {
		m.record.setPlanAtGiveUp(other.plan.CloneVT())
	}
	m.noteInformant(other, fenced)
	m.vectorChanged(before, fenced)
}

// vectorChanged makes sure that no majority counts both a fenced incarnation and a replica that knew it to be fenced.
func (m *Machine) vectorChanged(before Phase, fenced []api.ReplicaID) {
	someGivenUp := slices.ContainsFunc(fenced, m.IsGivenUp)
	if someGivenUp {
		m.record.DropAdoptedHistory() // It may be the history that the operator has turned down.
		m.do.ShelveFormerState()
	}
	if slices.Contains(fenced, m.self) {
		m.record.markMaybeOld() // Another process has run as this replica.
	}
	m.store()
	m.do.ShowVector()
	m.do.BreakOffSnapshot(func(sender api.ReplicaID) bool { return !m.InRaft() || slices.Contains(fenced, sender) })
	switch {
	case m.phase == Recovering:
		m.askAt = 0 // Its answers are void.
	case !m.InRaft():
		if m.phase != before {
			m.withdraw()
		}
	case someGivenUp:
		m.regroup()
	default:
		m.do.Discount(fenced)
	}
}

// withdraw ends the part of a replica that has been superseded or given up. Its data stays until the catalog drops it.
func (m *Machine) withdraw() {
	m.do.RetireRaft()
	m.do.DismissRequests()
	m.do.StartRaft()
	if m.phase == Superseded {
		m.do.Superseded(m.vector.of(m.self).Address)
	} else {
		m.logger.Warn("an operator has given this replica up; it will be replaced")
	}
}
