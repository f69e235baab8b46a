package catalog

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A node's record has so many of its former incarnations. During an upgrade the catalog may still be led by
// version 0.1.0, which grants tie-breaks (replication/rejoin/tiebreak.go), but none to these.
const maxFormerIncarnations = 8

// noteIncarnation records a node's new incarnation. It remembers the last, which may be a process that only hangs.
func noteIncarnation(n *api.Node, incarnation uint64) {
	if !slices.Contains(n.FormerIncarnations, n.Incarnation) {
		kept := n.FormerIncarnations[max(len(n.FormerIncarnations)+1-maxFormerIncarnations, 0):]
		n.FormerIncarnations = append(kept, n.Incarnation)
	}
	n.Incarnation = incarnation
}
