package catalog

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// After a power cut the catalog awaits every node that is in use, since all the others may run on old disks, and that
// one may have taken writes since. A dead machine would so stop the cluster at each power cut, though it was given up.
//
// So the catalog retires a store that is given up, away and empty: it drains it for good. The store takes no replica
// again, even if it returns. No wait for it can then save a write, whichever disks are rolled back (model/dark.pml).
// It does the same, without a give-up, to one that has long been away. Whatever else waits for a store still waits for that.

// retireAfterAways is how many times Options.AwayAfter that takes. That is an hour by default, and never less.
const retireAfterAways = 12

// isRetired reports whether a store is drained for good.
func isRetired(view *topology.View, n *api.Node) bool {
	return n.Retired || n.GivenUp && view.Drained(n.Id) && version.Has(view.Format, version.RetiringGivenUpNodes)
}

// isLongGone is false of a zone that is out as a whole, since all its machines are likely to return.
func (l *leader) isLongGone(n *api.Node) bool {
	if n.State != api.Node_AWAY || version.Lacks(l.ahead.Format, version.RetiringLongGoneNodes) ||
		l.roll.silence(n.Id) < retireAfterAways*max(l.awayAfter(), DefaultAwayAfter) {
		return false
	}
	// The zone must have been back for a while, or its first machine to return would have the others retired.
	beside := func(other *api.Node) bool {
		return other.Zone == n.Zone && other.State == api.Node_ACTIVE && l.roll.heard.up(other.Id)
	}
	return slices.ContainsFunc(l.ahead.Nodes(), beside) &&
		l.timers.elapsed("gone beside its zone", api.ReplicaID(n.Id)) >= l.awayAfter()
}

// mayRetire leaves a store in use if its return would give the shards a replica or a zone that they lack.
func mayRetire(view *topology.View, n *api.Node) bool {
	if n.State != api.Node_AWAY || view.CountOn(n.Id) > 0 || version.Lacks(view.Format, version.RetiringGivenUpNodes) {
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
	return note(nil, "Given up and drained, or away for over an hour, and so without replicas for good: %s. "+
		"To use the machine again, start its node on an empty directory.", "node", running)
}
