package agent

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A canvass waits for every node that may know better, however large the cluster is. The nodes that have answered may
// all run on older backups than the one that is still silent. That goes for an empty node too. One that is given up may
// have returned since the backups, and one that is drained may have been undrained, and alone have the later writes.
// Only a store that is both stays empty for good (catalog/retired.go).

// awaited returns the nodes that may have a later view than this one: all but the empty ones that are retired or replaced.
func (a *agent) awaited() (nodes []api.NodeID) {
	view := a.env.View()
	for _, n := range view.Nodes() {
		inUse := n.State == api.Node_ACTIVE || n.State == api.Node_AWAY || n.State == api.Node_DRAINING && !n.GivenUp
		if view.Holds(n.Id) || inUse || slices.Contains(a.needed, n.Id) {
			nodes = append(nodes, n.Id)
		}
	}
	return nodes
}
