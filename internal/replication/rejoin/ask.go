package rejoin

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// This file is the recovering replica's side: it asks, takes the answers, and moves from phase to phase.
// recovery.go decides whose answers are enough.

const (
	askInterval = 200 * time.Millisecond
	// absenceAwaitedFor ends that wait if the catalog stays down after all.
	absenceAwaitedFor = 3 * time.Second
)

// beginRecovery begins a new incarnation of the replica.
func (m *Machine) beginRecovery() {
	// The last run may have applied entries after the stored commit index too, since that is not synced by itself.
	changes := m.changesAfter(max(m.log.StoredCommit(), m.log.Applied().Index))
	nonce := m.node.Random()
	m.recover(Start{
		Nonce: nonce, Clock: uint64(max(m.node.Wall().UnixMilli(), 0)), Address: m.address,
		Disk: m.disk(), TargetHolds: m.record.stored.TargetHolds, Changes: changes, PlanVersion: m.listing().GetVersion(),
	})
	m.record.beganRecovery(nonce)
	m.beganAt = m.node.Now()
	m.storeIncarnation()
}

// storeIncarnation logs a new incarnation, and holds the questions back until it is synced.
func (m *Machine) storeIncarnation() {
	m.store()
	m.unsynced++
	m.do.AfterSync(func() { m.unsynced-- })
}

// RecoverAgain takes a replica out of Raft, because what it concluded from its last answers may no longer hold.
func (m *Machine) RecoverAgain() {
	m.do.RetireRaft()
	m.do.BreakOffSnapshot(func(api.ReplicaID) bool { return true })
	m.record.distrustTarget()
	m.beginRecovery()
	m.do.StartRaft()
}

// extraPause spares a large cluster whose catalog is down. After a power cut every replica waits for that, and their
// questions would be most of all messages. It ends as soon as the view is confirmed.
func (m *Machine) extraPause() time.Duration {
	if m.askAt == 0 || m.ofCatalog() || m.node.Standing().Confirmed {
		return 0
	}
	const nodesPerInterval = 60
	return askInterval * time.Duration(min(m.node.View().Size()/nodesPerInterval, 4))
}

func (m *Machine) askVoters(now time.Duration) {
	if now < m.askAt+m.extraPause() || m.unsynced > 0 {
		return
	}
	m.askAt = now + askInterval
	facts := m.facts()
	lender := m.toFetchFrom(facts)
	for _, member := range m.toAsk(facts) {
		q := m.question(member.Replica)
		q.PlacementVersion = m.listedBy(facts, member.Replica)
		if member.Replica == lender {
			m.do.AskForEntries(q)
		}
		m.ask(member.Node, q)
	}
}

func (m *Machine) question(to api.ReplicaID) *wire.RejoinQuery {
	return &wire.RejoinQuery{From: m.self, To: to, Vector: m.vector, Lineage: m.lineage(), Plan: m.planOfGiveUps()}
}

func (m *Machine) ask(node api.NodeID, q *wire.RejoinQuery) {
	m.do.Send(node, &wire.Envelope{Body: &wire.Envelope_RejoinQuery{RejoinQuery: q}})
}

// Lender returns the replica whose entries this one must fetch before it goes on, or 0.
func (m *Machine) Lender() api.ReplicaID { return m.toFetchFrom(m.facts()) }

// ReceiveAnswer takes the answer to a question.
func (m *Machine) ReceiveAnswer(from api.NodeID, a *wire.RejoinAnswer) {
	if a.To != m.self {
		return
	}
	m.reviseAdoptedHistory(from, a)
	other := peer{from, a.From, a.Lineage, a.Vector, a.Plan}
	if !m.meet(other).heeds() {
		return
	}
	if m.unlisted && isOutdone(m.self, m.log.Applied().Group, m.log.Last(), a) {
		m.mergeFrom(other) // It may have been given up, and is then shelved instead of deleted.
		m.leaveSoon()
		return
	}
	if !a.Absent { // That only repeats the question's vector, which this replica may have found stale since.
		m.mergeFrom(other)
	}
	m.noteMet(&api.Member{Replica: a.From, Node: from})
	if m.answered(a, m.facts()) {
		m.RecoverAgain()
	}
	m.Advance()
	if m.discounts(a.From) && a.FormerEnd != nil {
		m.do.AskForTail(from, a.FormerEnd)
	}
}

// Advance moves on as far as the answers and the log allow. It must also be called when the log of a replica that is
// catching up has grown.
func (m *Machine) Advance() {
	if m.phase > CatchingUp {
		return
	}
	if m.phase == Recovering && m.log.Applied().Index < m.log.Commit() {
		return // Its own log may still change the group.
	}
	m.forgetLost(m.facts())
	switch facts := m.facts(); {
	case m.mustAskAgain(facts):
		m.askAgain(facts)
		m.storeIncarnation()
		m.askAt = 0
	case m.targetMayBeLost(facts):
		m.do.Soon(m.recoverIfTargetMayBeLost)
	}
	if deleted := m.deletedVoters(m.facts()); len(deleted) > 0 {
		if !m.ofCatalog() && !m.hasSavedView() {
			return // As with any give-up: see HeedGiveUps.
		}
		m.logger.Error("every replica has been rolled back to before a move, " +
			"so the shard goes on without the voters that were deleted since")
		m.giveUpEach(deleted)
	}
	facts := m.facts()
	if m.mayFound(facts) && m.mayDecide(facts) {
		m.do.Soon(m.foundAnew)
	}
	byRecoveryPoll := m.ofCatalog() && m.lacksOnlyPlan(facts)
	if byRecoveryPoll && m.wouldRivalTheCatalog(facts) {
		m.record.markMaybeOld()
		m.do.Soon(func() { m.giveWay(nil) })
		return
	}
	if m.awaitsEndOfAbsence(facts) {
		return
	}
	if term := m.advance(facts); term != 0 {
		invariant.Check(m.InRaft(), "a replica enters Raft only once it has its answers")
		if byRecoveryPoll {
			m.record.setRecoveryPolled(true)
		}
		m.enterRaft(term)
	}
	m.record.setRevived(slices.Contains(m.listing().GetWrittenOff(), m.self))
	// The target is logged after the term. So a disk that shows the target after a crash has the term too.
	if m.phase == Normal || m.hasUnstoredTarget() {
		m.store()
	}
}

// awaitsEndOfAbsence reports whether a replica holds back until the catalog has ended its node's absence. Whoever sees the shard serve
// may reboot the next machine. If the catalog has only a bare majority, two absences would then leave it waiting for its dead members.
func (m *Machine) awaitsEndOfAbsence(f Facts) bool {
	group := m.newestGroup(f)
	if m.phase != Recovering || m.ofCatalog() || group.GetDemoted() == 0 || !m.node.WasAbsent() || m.node.Now() >= m.beganAt+absenceAwaitedFor {
		return false
	}
	members, up, isMember := m.node.View().Shard(api.CatalogShard).GetMembers(), 0, false
	for _, member := range members {
		isMember = isMember || member.Node == m.nodeID
		demotedHere := slices.ContainsFunc(group.Voters, func(v *api.Member) bool { return v.Replica == group.Demoted && v.Node == member.Node })
		if !demotedHere && !m.node.Peer(member.Node).Down {
			up++
		}
	}
	return isMember && up == len(members)/2+1 && !m.unwitnessed(f)
}

func (m *Machine) hasUnstoredTarget() bool {
	target := m.targetEnd()
	return target != nil && (!target.EqualVT(m.disk().Target) || !m.record.stored.TargetHolds)
}

// enterRaft starts Raft in at least a term. Terms jump with each give-up, so that none of a lost entry is used again.
func (m *Machine) enterRaft(term api.Term) {
	m.do.EnterRaft(max(term, shard.FirstTermAfter(m.CountGivenUp())))
}

// foundAnew begins a shard of which no node has anything, with this replica as its only voter.
// The others then join it as new members do.
func (m *Machine) foundAnew() {
	if facts := m.facts(); !m.mayFound(facts) || !m.mayDecide(facts) {
		return
	}
	m.logger.Error("every replica of this shard is empty, and no other node has one, so it begins anew")
	m.keepLastCopies()
	m.record.beginAnew()
	m.do.FoundAnew()
}

// wouldRivalTheCatalog reports whether this replica has given up most of the catalog's voters, while a catalog that
// knows nothing of that has confirmed its view. That one works without this replica, which would lead a second.
func (m *Machine) wouldRivalTheCatalog(facts Facts) bool {
	standing, group, unrecorded := m.node.Standing(), m.newestGroup(facts), m.Unrecorded(m.listing())
	return standing.Confirmed && standing.RecoveryPolled && shard.GiveUpCount(m.node.View().Version) < m.CountGivenUp() &&
		group.IsMajority(group.Voting(), func(id api.ReplicaID) bool { return slices.Contains(unrecorded, id) })
}

// SoleVoter reports whether no other replica votes, for all that this one has heard.
func (m *Machine) SoleVoter() bool {
	voters := m.VotersOf(m.newestGroup(m.facts()))
	return len(voters) == 1 && voters[0].Replica == m.self
}
