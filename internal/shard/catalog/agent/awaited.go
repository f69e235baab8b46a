package agent

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A recovery poll waits for every node that may know better, however large the cluster is. The nodes that have answered may
// all run on older backups than the one that is still silent. That goes for a node that is given up and empty too: it
// may have returned since the backups, and alone have the later writes. That ends once the catalog has retired it.

// awaited returns the nodes that may have a later view than this one: all but those that are out of use and empty.
func (a *agent) awaited() (nodes []api.NodeID) {
	view := a.env.View()
	for _, n := range view.Nodes() {
		inUse := n.State == api.Node_ACTIVE || n.State == api.Node_AWAY
		if view.Holds(n.Id) || inUse || slices.Contains(a.needed, n.Id) {
			nodes = append(nodes, n.Id)
		}
	}
	return nodes
}
