package catalog

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// With three zones or more, no zone may have most of a shard's replicas. Placement sees to that if the zones have enough nodes.
// So a request that would leave them too few is refused, and `status` reports the crowding that failures have caused.

const leastZones = 3

// zones has the number of active nodes in each.
type zones map[string]int

// activeZones leaves out one node, unless that is 0.
func activeZones(view *topology.View, without api.NodeID) zones {
	z := zones{}
	for _, n := range view.Nodes() {
		if n.State == api.Node_ACTIVE && n.Id != without {
			z[n.Zone]++
		}
	}
	return z
}

// crowd reports whether some zone would have to take most of so many replicas, though there are zones enough to promise otherwise.
func (z zones) crowd(replicas int) bool { return len(z) >= leastZones && !z.outliveOne(replicas) }

// outliveOne reports whether so many replicas can be placed so that no zone has most of them.
func (z zones) outliveOne(replicas int) bool {
	room := 0
	for _, nodes := range z {
		room += min(nodes, replicas/2)
	}
	return room >= replicas
}

func zoneProblems(view *topology.View) []string {
	if len(activeZones(view, 0)) < leastZones {
		return nil
	}
	return note(nil, "Some shards have most of their replicas in %s, and would stop if that were lost. "+
		"Replicas are moving out, if the other zones have nodes to take them. Otherwise add nodes there.", "zone", crowdedZones(view))
}

// zoneNotes is for a cluster that had zones enough, until the last node of one was drained or went away.
func zoneNotes(view *topology.View) []string {
	listed := zones{}
	for _, n := range view.Nodes() {
		listed[n.Zone]++
	}
	if len(listed) < leastZones || len(activeZones(view, 0)) >= leastZones {
		return nil
	}
	return note(nil, "Fewer than three zones have active nodes left, so some shards would stop without %s. Add a node in another zone.", "zone", crowdedZones(view))
}

// crowdedZones returns those that have most of some shard's replicas, in order.
func crowdedZones(view *topology.View) (crowded []string) {
	held := map[string]int{}
	for _, s := range view.Shards() {
		clear(held)
		for _, m := range s.Members {
			if zone := view.Node(m.Node).GetZone(); !m.Leaving {
				if held[zone]++; held[zone] > s.WantedReplicas()/2 && !slices.Contains(crowded, zone) {
					crowded = append(crowded, zone)
				}
			}
		}
	}
	slices.Sort(crowded)
	return crowded
}
