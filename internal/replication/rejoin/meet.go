package rejoin

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Every question, answer and vector from another replica goes through three steps before it counts: observe works out
// the facts, judge (in judge.go) picks a verdict, and carryOut acts on it. Only the last changes anything.

// reportStaleFor is how long a replica reports that it has been found stale, after it last was.
const reportStaleFor = 5 * askInterval

// pollFor is how long a stale replica of the catalog waits in any case for the nodes that its poll lacks.
const pollFor = 5 * time.Second

// peer is the sender of a message, as that message shows it.
type peer struct {
	node    api.NodeID
	replica api.ReplicaID
	lineage *wire.Lineage
	vector  vector
	// plan is the one that goes with the give-ups in its vector.
	plan *api.Shard
}

// meet judges another replica's message, and carries the verdict out.
func (m *Machine) meet(other peer) verdict {
	verdict := judge(m.observe(other))
	m.carryOut(verdict, other)
	return verdict
}

func (m *Machine) observe(other peer) meeting {
	mine, theirs, plan := m.lineage(), other.lineage, m.plan()
	seen := meeting{
		misinformed:         misinformed(mine, theirs, m.isDisputed(other.replica, plan)),
		otherMisinformed:    misinformed(theirs, mine, GivesUp(other.vector, m.self)),
		bringsUnsavedGiveUp: m.bringsUnsavedGiveUp(other.vector),
		accused:             m.accuser != nil && !m.endsAccusation(other),
		viewMayLackGiveUp:   !m.viewIsLatest() && !m.isKnownToStay(theirs) || m.hasUnsavedGiveUp(other),
		otherAbandoned:      !m.IsGivenUp(other.replica) && m.isAbandoned(other),
		empty:               m.Empty(),
		adopted:             len(m.record.stored.Restarts) > 0,
		otherTrusted:        theirs.GetTrusted(),
	}
	seen.otherGivenUp = theirs.GetGivenUp() || seen.otherTrusted && slices.Contains(plan.GetWrittenOff(), other.replica)
	if seen.empty {
		mine.Restarts = mine.Told // It judges by the history that it has adopted.
	}
	current := mine.Trusted && !seen.empty
	seen.parted = current && seen.otherTrusted && !m.IsGivenUp(other.replica) && m.hasPassed(mine, theirs)
	if !m.isWrittenOff(other.replica, plan) {
		seen.stale = stale(m.self, mine, theirs) || !mine.Trusted && m.hasPassed(mine, theirs)
	}
	switch {
	case stale(other.replica, theirs, mine):
		seen.otherStale = true
	case current && m.record.Damaged() && !seen.otherTrusted:
		// Damage may have taken the restart by which this replica would judge, but it knows its own incarnations.
		seen.otherStale = namesAnotherCopy(m.self, mine, theirs)
	case seen.stale:
		// A restart that is only logged makes nobody give way. But writes may have been acknowledged after it,
		// so it does keep this replica from giving way.
		seen.otherStale = stale(other.replica, theirs, &wire.Lineage{Restarts: m.loggedRestarts()})
	}
	return seen
}

func (m *Machine) carryOut(v verdict, other peer) {
	if v.byHistory() {
		m.accuser = nil
	}
	if v > ignoreParted {
		m.otherHistory = slices.DeleteFunc(m.otherHistory, func(node api.NodeID) bool { return node == other.node })
	}
	if v == heed {
		return
	}
	theirs := other.lineage.CloneVT() // The message is only lent.
	switch v {
	case forgetVector:
		m.do.Soon(func() { m.forgetVector(slices.Concat(theirs.Restarts, theirs.Told)) })
	case correctOther, tellOther:
		m.tellVectorSoon(other.node, other.replica)
	case standOff:
		m.otherHistory = append(m.otherHistory, other.node)
	case awaitView:
		m.awaitView(peer{node: other.node, replica: other.replica, lineage: theirs})
	case giveOtherUp:
		m.do.Soon(func() { m.giveUpEach([]*api.Member{{Replica: other.replica}}) })
	case giveWay:
		invariant.Check(!m.lineage().Trusted, "a current disk that the catalog lists never gives way")
		if !theirs.Trusted { // A disk that may be old may itself be of an abandoned history.
			theirs.Restarts = nil
		}
		m.do.Soon(func() { m.giveWay(theirs.Restarts) })
	case adoptHistory:
		m.record.adoptHistory(theirs.Restarts)
	}
}

// awaitView is for a replica that is stale by another disk, and will give way once its view is known to be the latest.
func (m *Machine) awaitView(other peer) {
	if m.node.Now() >= m.staleUntil {
		m.staleSince = m.node.Now()
	}
	m.staleUntil = m.node.Now() + reportStaleFor
	if !other.lineage.Trusted {
		return
	}
	m.accuser = &other
	if m.InRaft() { // It must not serve meanwhile.
		m.RecoverAgain()
	}
}

// giveWay empties a stale replica, which is then like one whose disk is older than its first entry.
func (m *Machine) giveWay(adopted []*wire.Restart) {
	m.logger.Error("the shard has gone on from another copy of this disk, " +
		"so this replica gives up its state, and will be rebuilt from the others")
	m.record.forgetHistory(adopted)
	m.do.Empty()
}

// endsAccusation reports whether a message shows that the accuser has rebooted or been emptied. It may have been
// restored, and this disk may then be the latest.
func (m *Machine) endsAccusation(other peer) bool {
	theirs := other.lineage
	return other.replica == m.accuser.replica && theirs != nil && (!theirs.Trusted || len(theirs.Restarts) == 0)
}

// viewIsLatest reports whether the catalog has confirmed the node's view. It cannot do that for one of its own replicas
// before that has given way, so there it is enough that every node has shown the same view.
func (m *Machine) viewIsLatest() bool {
	standing := m.node.Standing()
	return standing.Confirmed || m.ofCatalog() && standing.Polled
}

// isKnownToStay reports whether another replica of the catalog cannot have been given up, so that the poll need
// not wait for dead nodes. The others are still heard first, since a node may be given up while it runs behind a
// partition. Any other shard just waits for the catalog.
func (m *Machine) isKnownToStay(theirs *wire.Lineage) bool {
	now, mayAnswer := m.node.Now(), func(node api.NodeID) bool { return !m.seemsDown(node) }
	polled := now < m.staleUntil && now-m.staleSince >= pollFor &&
		!slices.ContainsFunc(m.node.Standing().Unheard, mayAnswer)
	return m.ofCatalog() && polled && theirs.GetTrusted() && theirs.GetPresent()
}

// isAbandoned reports whether the catalog has given another replica up and dropped it, and nobody would wait for its
// node. If that node has returned since, it is asked as a former holder, and its backup may be the best copy left.
func (m *Machine) isAbandoned(other peer) bool {
	return slices.Contains(m.listing().GetWrittenOff(), other.replica) && m.isLost(other.node)
}

// lineage says which history of the shard this replica's disk belongs to.
func (m *Machine) lineage() *wire.Lineage {
	stored := m.record.stored
	if m.Empty() {
		return &wire.Lineage{Trusted: true, Informant: m.informant(), Told: stored.Restarts}
	}
	// Nobody waits for a replica that the catalog has dropped. So its history may have been abandoned while its disk
	// stayed current.
	listed := contains(m.listing().GetMembers(), m.self)
	return &wire.Lineage{
		Restarts: m.log.Applied().Group.Restarts, Nonces: stored.Nonces,
		Trusted: m.disk().Current && listed, GivenUp: m.phase == GivenUp,
		Present: m.ofCatalog() && version.Has(m.node.View().Format, version.PresentMembers) && !m.node.WasAbsent(),
	}
}

// loggedRestarts returns the group's restarts as they will be if all of the log commits.
func (m *Machine) loggedRestarts() []*wire.Restart {
	applied := m.log.Applied()
	restarts := applied.Group.Restarts
	for _, c := range m.log.ChangesAfter(applied.Index) {
		if c.Restart != nil {
			restarts = WithRestart(restarts, c.Restart, c.Index)
		}
	}
	return restarts
}

// hasPassed reports whether this replica's log has gone past one of another's restarts without having it.
//
// Of a disk that is current, or that the last restart names, only what is committed counts. A deposed leader's tail may
// be later than a restart that committed late. The log is read only if the applied restarts do not settle the matter.
func (m *Machine) hasPassed(mine, theirs *wire.Lineage) bool {
	if m.phase == GivenUp { // It has withdrawn, and keeps its state until the catalog drops it.
		return false
	}
	last := m.log.Last()
	index := min(m.log.Commit(), last.Index)
	commit := Position{m.log.TermAt(index), index}
	if mine.Trusted || names(m.self, mine, theirs) {
		last = commit
	}
	return passed(m.log.Applied().Group.Restarts, commit, last, theirs) && passed(m.loggedRestarts(), commit, last, theirs)
}
