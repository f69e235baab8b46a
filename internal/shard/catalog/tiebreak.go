package catalog

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A shard that has demoted one of three voters needs both of the others. If one of those dies, the last may go on with
// the demoted one, provided that the dead one cannot do the same. The catalog sees to that by granting a tie-break
// to only one of them. replication/rejoin/tiebreak.go has the whole rule.

// A node's record has so many of its former incarnations. A process would have to hang for as many reboots of its
// successor, and then meet no replica that has heard of any, to be granted a tie-break.
const maxFormerIncarnations = 8

// noteIncarnation records a node's new incarnation. It remembers the last, which may be a process that only hangs.
func noteIncarnation(n *api.Node, incarnation uint64) {
	if !slices.Contains(n.FormerIncarnations, n.Incarnation) {
		kept := n.FormerIncarnations[max(len(n.FormerIncarnations)+1-maxFormerIncarnations, 0):]
		n.FormerIncarnations = append(kept, n.Incarnation)
	}
	n.Incarnation = incarnation
}

// grantTieBreaks grants those that a heartbeat asks for, where it can.
//
// An incarnation that has once been followed by another gets none, even if it is heard again. The other may have
// done without the demoted voter's answer, because it saw no tie-break.
func grantTieBreaks(e *edit, heartbeat *wire.Heartbeat) {
	n := e.from.Node(heartbeat.Node)
	for _, report := range heartbeat.Reports {
		wanted := report.WantedTieBreak
		if wanted == nil || wanted.Incarnation != n.Incarnation || slices.Contains(n.FormerIncarnations, n.Incarnation) {
			continue
		}
		if s := e.from.Shard(report.Shard); s != nil && mayFollow(wanted, s.TieBreak) {
			e.shard(s.Id).TieBreak = wanted.CloneVT()
		}
	}
}

// mayFollow reports whether a tie-break may take the place of the last one, which may be nil. The choice for a group is
// final, and so the last one is never deleted. Only the chosen replica may have it again, after a reboot.
func mayFollow(next, last *api.TieBreak) bool {
	if next.Group != last.GetGroup() {
		return next.Group > last.GetGroup()
	}
	return next.Replica == last.GetReplica() && next.Incarnation != last.GetIncarnation()
}
