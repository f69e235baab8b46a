package rejoin

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Say that A is demoted, B and C go on, C dies, and A returns. B has every write, since each needed both B and C.
// But the promotion of A needs C as well, so the shard is tied. B cannot simply count A again. C may only be cut off,
// and do the same, and A may have rebooted and forgotten that.
//
// So B asks the catalog for a tie-break. The catalog grants one for a group to only one of its two voters. That voter
// alone then counts A as a voter, for votes and for commits, and the first change that it logs is A's promotion.
// Each of its majorities, B with A or B with C, shares B with the group's own. So Raft stays safe, every write is still
// on two disks, and C needs neither to be fenced nor to be given up. It catches up when it returns.
//
// What changes is whose answers a recovery needs.
//
//   - A does without C's answer if B says that it holds the tie-break, since A has then been in no majority with C.
//   - B or C may have forgotten a tie-break, and the writes that only A shares. So it does without A's answer only once
//     the catalog has recorded its node's new incarnation, and shows no tie-break for the group. The catalog grants none
//     to an earlier incarnation after that, which keeps a hung original from getting one.
//   - A may help to commit entries before it knows that it votes, so they are fetched from it.
//
// All this holds only in a group whose demotion has allowed tie-breaks. model/demotion.pml checks it, under -DTIE.

// isTied reports whether this replica is one of just two voters beside a demoted one, and may count that one if the
// catalog agrees. It may not once it has logged any change but that one's promotion. The other voter may have applied
// such a change, and a recovery takes a later group to show that the tie-break is over.
func (m *Machine) isTied() bool {
	applied := m.log.Applied()
	g := applied.Group
	if !g.TieBreaks || g.Unsealed || m.phase != Normal || len(g.Voting()) != 2 || !contains(g.Voting(), m.self) {
		return false
	}
	otherChange := func(c LoggedChange) bool { return !c.Promotes || c.Member.Replica != g.Demoted }
	return m.givenUpAmong(g.Voters) == 0 && !slices.ContainsFunc(m.log.ChangesAfter(applied.Index), otherChange)
}

// ownTieBreak returns the tie-break that this replica would need now. It names the node's incarnation,
// because a hung original of this disk must not use what its successor was granted.
func (m *Machine) ownTieBreak() *api.TieBreak {
	return &api.TieBreak{Replica: m.self, Incarnation: m.incarnation, Group: m.log.Applied().Group.Index}
}

// holdsTieBreak goes by the saved view, so that a later run in this incarnation of the node knows of it too.
func (m *Machine) holdsTieBreak() bool {
	saved := m.node.SavedView()
	return saved != nil && m.isTied() && saved.Shard(m.record.Shard).GetTieBreak().EqualVT(m.ownTieBreak())
}

// WantedTieBreak returns what a replica without a leader asks of the catalog, or nil.
// It asks only while the other voter is down and the demoted one is up, since a reboot must then wait for that one.
func (m *Machine) WantedTieBreak() *api.TieBreak {
	if m.log.Led() || !m.isTied() {
		return nil
	}
	g := m.log.Applied().Group
	for _, v := range g.Voters {
		peer := m.node.Peer(v.Node)
		switch {
		case v.Replica == m.self:
		case v.Replica == g.Demoted && (peer.Down || !peer.Heard), v.Replica != g.Demoted && !peer.Down:
			return nil
		}
	}
	return m.ownTieBreak()
}

// ReviewTieBreak decides whether the demoted voter counts in the campaign that is about to begin, and in the term that
// it may win. The log must hold all that Raft does. It reports whether that has changed the result of VotersOf.
func (m *Machine) ReviewTieBreak() (changed bool) {
	before := m.tieBrokenAt
	m.tieBrokenAt = 0
	if m.holdsTieBreak() {
		m.tieBrokenAt = m.log.Applied().Group.Index
	}
	if m.tieBrokenAt != 0 && before != m.tieBrokenAt {
		m.logger.Warn("the other voter is down, so the catalog lets this replica go on with the one that was demoted")
	}
	return m.tieBrokenAt != before
}

// CountsDemoted reports whether this replica counts a group's demoted voter, by a tie-break.
func (s *State) CountsDemoted(g *wire.Group) bool {
	return s.tieBrokenAt != 0 && s.tieBrokenAt == g.GetIndex()
}

// speaksForBothVoters reports whether this replica's answer is all that the demoted voter needs. It is not if a
// promotion is logged, since the other voter may have applied that, and gone on with the asker.
func (m *Machine) speaksForBothVoters(unapplied Changes) bool {
	return len(unapplied.Promoted) == 0 && m.holdsTieBreak()
}

// heardForBothVoters reports whether this replica is the demoted voter, and has such an answer.
func (s *State) heardForBothVoters(f Facts) bool {
	group := s.newestGroup(f)
	return group.GetDemoted() == s.self && slices.ContainsFunc(group.Voting(), func(v *api.Member) bool {
		a := s.recovery.answers[v.Replica]
		return a.GetForBothVoters() && a.Group.GetIndex() == group.Index
	})
}

// viewHasOwnTieBreaks reports whether the view shows every tie-break that this node can have used. The catalog grants
// none to earlier incarnations once it lists the present one, and this one uses only those of views that it has saved.
func (m *Machine) viewHasOwnTieBreaks() bool {
	view := m.node.View()
	return view.Node(m.nodeID).GetIncarnation() == m.incarnation && view.Version >= m.lastSavedView
}

// mayHaveCountedDemoted reports whether this voter may have gone on with the demoted one by a tie-break, and forgotten.
func (s *State) mayHaveCountedDemoted(f Facts) bool {
	group := s.newestGroup(f)
	return group.GetTieBreaks() && contains(group.Voting(), s.self) &&
		(!f.KnowsTieBreaks || f.Plan.GetTieBreak().GetGroup() >= group.Index)
}

// awaited returns the replicas that an operator should hear of. A demoted voter is not among them if the catalog
// can answer in its place, since the catalog is then what the replica waits for.
func (s *State) awaited(f Facts) []*api.Member {
	f.KnowsTieBreaks = true
	return s.waitingFor(f)
}
