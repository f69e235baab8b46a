package catalog

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// After a power cut the catalog awaits every node that is in use, since all the others may run on old disks, and that
// one may have taken writes since. A dead machine would so stop the cluster at each power cut, though it was given up.
//
// So the catalog retires a store that is given up, away and empty: it drains it for good. The store takes no replica
// again, even if it returns. No wait for it can then save a write, whichever disks are rolled back (model/dark.pml).

// isRetired reports whether a store is both given up and drained. It stays so.
func isRetired(view *topology.View, n *api.Node) bool {
	return n.GivenUp && view.Drained(n.Id) && !version.Lacks(view.Format, version.Format5)
}

// mayRetire leaves a store in use if its return would give the shards a replica or a zone that they lack.
func mayRetire(view *topology.View, n *api.Node) bool {
	if n.State != api.Node_AWAY || !n.GivenUp || view.CountOn(n.Id) > 0 || version.Lacks(view.Format, version.Format5) {
		return false
	}
	others, replicas := usableZones(view.Nodes()), view.MostReplicas()
	enough, spread := others.nodes() >= replicas, others.outliveOne(replicas)
	others[n.Zone]++
	return enough && (spread || !others.outliveOne(replicas))
}

func retiredNotes(view *topology.View, status *api.StatusReply) []string {
	var running []string
	for _, n := range status.Nodes {
		if n.Up && isRetired(view, n.Node) {
			running = append(running, n.Node.Name)
		}
	}
	return note(nil, "Given up and drained, and so without replicas for good: %s. "+
		"To use the machine again, start its node on an empty directory.", "node", running)
}
