package catalog

import (
	"maps"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// demands adds up how many calls each API key with a rate tries to make, by which the nodes divide that rate
// (package rates). A heartbeat changes the sums by its own part, so its cost does not grow with the cluster.
type demands struct {
	byNode map[api.NodeID][]*wire.Demand
	byKey  map[uint32]demandSum
}

type demandSum struct {
	callsPerSecond float64
	nodes          int
}

func newDemands() demands { return demands{map[api.NodeID][]*wire.Demand{}, map[uint32]demandSum{}} }

// set replaces what a node has said before.
func (d demands) set(node api.NodeID, latest []*wire.Demand) {
	d.add(d.byNode[node], -1)
	d.add(latest, 1)
	if len(latest) > 0 {
		d.byNode[node] = latest
	} else {
		delete(d.byNode, node)
	}
}

func (d demands) add(parts []*wire.Demand, sign int) {
	for _, part := range parts {
		sum := d.byKey[part.ApiKey]
		sum.callsPerSecond += float64(sign) * float64(part.CallsPerSecond)
		sum.nodes += sign
		if sum.nodes > 0 {
			d.byKey[part.ApiKey] = sum
		} else {
			delete(d.byKey, part.ApiKey)
		}
	}
}

// keepOnly gives the shares of the nodes that are down to the others.
func (d demands) keepOnly(heard census) {
	for node := range d.byNode {
		if !heard.up(node) {
			d.set(node, nil)
		}
	}
}

func (d demands) sums() (sums []*wire.Demand) {
	for _, key := range slices.Sorted(maps.Keys(d.byKey)) {
		sums = append(sums, &wire.Demand{ApiKey: key, CallsPerSecond: float32(d.byKey[key].callsPerSecond)})
	}
	return sums
}
