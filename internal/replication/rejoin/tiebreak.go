package rejoin

import "github.com/ledgerline/ledgerline/api"

// Say that A is demoted, B and C go on, C dies, and A returns. The shard then waits for C, or for a give-up. B cannot
// go on with A, because B's disk may be an old one, and only C would know.
//
// Version 0.1.0 let the catalog grant B a tie-break, by which it counted A as a voter. None is asked for, granted or
// used any more. But a group whose demotion that version logged may have used one, which matters to a recovery.
//
//   - B or C may have forgotten a tie-break, and the writes that only A shares. So it does without A's answer only once
//     the catalog has recorded its node's new incarnation, and shows no tie-break for the group.
//   - A may have helped to commit entries before it knew that it voted, so they are fetched from it.
//
// model/demotion.pml checks these two rules, under -DTIE.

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
