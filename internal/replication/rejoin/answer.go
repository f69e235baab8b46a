package rejoin

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// This file is the other side of a recovery: what a replica, or its node in its place, answers.

// A replica with more entries than this to apply does not answer yet, since it would have to read them all.
const maxUnapplied = 1024

// ReceiveQuery takes a recovering replica's question. It reports whether it will answer, once the log is synced.
func (m *Machine) ReceiveQuery(from api.NodeID, q *wire.RejoinQuery) bool {
	other := peer{from, q.From, q.Lineage, q.Vector, q.Plan}
	if verdict := m.meet(other); !verdict.heeds() {
		// The history that an empty replica has adopted may be the abandoned one, so it must hold nobody up.
		if verdict.byHistory() && m.Empty() {
			m.sendAnswer(from, absentAnswer(q, m.record.Damaged()))
		}
		return false
	}
	m.mergeFrom(other)
	m.noteMet(&api.Member{Replica: q.From, Node: from})
	m.do.Flush()
	applied := m.log.Applied()
	unapplied, votes := m.log.Commit()-applied.Index, contains(m.VotersOf(applied.Group), m.self)
	if unapplied > maxUnapplied || unapplied > 0 && (m.phase == Recovering || !votes) {
		return false // It is still replaying its log, which may make it a voter. It will be asked again.
	}
	if m.phase > Normal {
		m.tellVector(from, q.From)
		return false
	}
	answer := m.answerTo(q, votes)
	if q.Fetch != nil {
		m.do.LendEntries(from, q)
	}
	// The answer promises that the asker's earlier incarnations stay fenced, also after a crash.
	m.do.AfterSync(func() { m.sendAnswer(from, answer) })
	return true
}

func (m *Machine) answerTo(q *wire.RejoinQuery, votes bool) *wire.RejoinAnswer {
	changes, disk, last := m.Unapplied(), m.disk(), m.log.Last()
	answer := &wire.RejoinAnswer{
		From: m.self, To: q.From, Vector: m.vector, Lineage: m.lineage(), Plan: m.plan(),
		Current: disk.Current, Damaged: disk.Damaged, FormerEnd: m.formerEnd(disk), Target: disk.Target,
		Term: m.log.Term(), Group: m.log.Applied().Group, Promoted: changes.Promoted, Removed: changes.Removed,
		Copied: m.node.Copied(),
	}
	if !q.Lineage.GetTrusted() && !livedThrough(q.From, q.Lineage.GetNonces(), m.record.LoggedUnder()) {
		// The asker's log may be of another history, and reach as far without having what this replica has lost.
		answer.FormerEnd = nil
	}
	// A replica without a vote cannot campaign, so a target that only it had reached would block everyone.
	// Its entries are fetched instead.
	if votes {
		answer.LastTerm, answer.LastIndex = last.Term, last.Index
	} else {
		answer.Unled = &wire.LogEnd{Term: last.Term, Index: last.Index}
	}
	return answer
}

func (m *Machine) sendAnswer(to api.NodeID, a *wire.RejoinAnswer) {
	m.do.Send(to, &wire.Envelope{Body: &wire.Envelope_RejoinAnswer{RejoinAnswer: a}})
}

// absentAnswer says that there is nothing here. It takes no note of the asker's vector, and so fences nobody.
func absentAnswer(q *wire.RejoinQuery, damaged bool) *wire.RejoinAnswer {
	return &wire.RejoinAnswer{From: q.To, To: q.From, Vector: q.Vector, Absent: true, Damaged: damaged}
}

// Absentee is a node that is asked for a replica which it does not have.
type Absentee struct {
	// Held is the replica of that shard which the node has instead, or nil.
	Held        *Machine
	ViewVersion uint64
	// MayHaveLost reports whether a gap in the node's log may be why it lacks a replica.
	MayHaveLost func(api.ReplicaID) bool
}

// Answer returns what the node says in the replica's place, or nil. If afterSync is set, it must wait for the log.
//
// A node answers for a replica that it has yet to hear of. If that is one of the catalog's, it will not hear before the
// asker has rejoined. Nor can it make a replica while it keeps an unlisted one of the shard, which also stays so long.
func (n Absentee) Answer(from api.NodeID, q *wire.RejoinQuery) (answer *wire.RejoinAnswer, afterSync bool) {
	if isStandIn(q.To) {
		return n.answerForNode(from, q), true
	}
	blocked := n.Held != nil && n.Held.unlisted && n.Held.self < q.To && q.PlacementVersion != 0
	if blocked || n.ViewVersion < q.PlacementVersion {
		return absentAnswer(q, n.MayHaveLost(q.To)), false
	}
	return nil, false
}

// answerForNode answers a question for whatever replica the node has. That replica speaks first, under its own id,
// unless it holds nothing or is given up.
func (n Absentee) answerForNode(from api.NodeID, q *wire.RejoinQuery) *wire.RejoinAnswer {
	answer, held := absentAnswer(q.CloneVT(), n.MayHaveLost(stoodFor(q.To))), n.Held
	if held == nil {
		return answer
	}
	if !held.Empty() && held.phase != GivenUp {
		answer.Holds, answer.Damaged = held.self, false
		if !held.ReceiveQuery(from, q) {
			return nil
		}
	}
	if held.self <= stoodFor(q.To) && held.record.Damaged() { // Nobody awaits such a one under its own id.
		answer.Damaged, answer.FormerEnd = true, held.record.FormerEnd()
	}
	return answer
}
