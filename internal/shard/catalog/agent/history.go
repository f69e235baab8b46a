package agent

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Agents compare their histories while the catalog does not answer, and when a frame shows an era that one of them lacks.
// Whichever is behind gets the other's copy.

const (
	maxStrangers = 8
	// When an era begins, every peer of a node that is behind has it, and each that is asked sends a whole copy.
	meetingsPerTick = 2
)

type meetings struct {
	// strangers are the nodes last met that the view did not list.
	strangers []api.NodeID
	// metAt holds the nodes that were told of the history within retryAfter, for having been met.
	metAt     map[api.NodeID]time.Duration
	metInTick int
	asks      int // how often it has asked around
	// Before this, a node that turns out to be ahead is not asked for its copy.
	nextCopyAt time.Duration
}

func (a *agent) Met(node api.NodeID) {
	if a.env.View().Node(node) == nil && !slices.Contains(a.strangers, node) {
		a.strangers = append(a.strangers[max(len(a.strangers)+1-maxStrangers, 0):], node)
	}
	if _, lately := a.metAt[node]; !lately && a.metInTick < meetingsPerTick {
		a.metAt[node] = a.env.Now()
		a.metInTick++
		a.tellHistory(node, &wire.History{})
	}
}

func (a *agent) tickMeetings() {
	a.metInTick = 0
	maps.DeleteFunc(a.metAt, func(_ api.NodeID, at time.Duration) bool { return a.env.Now()-at >= retryAfter })
}

// askAround asks some other node for a newer copy. The catalog may be down just
// because this node, by its old copy, looks for its replicas in the wrong places.
// The copy can be so old that none of its nodes is left, so the strangers are asked too.
func (a *agent) askAround() {
	nodes := a.env.View().Nodes()
	a.asks++ // In turn, since chance could pass the one right node over for long.
	a.tellHistory(nodes[(int(a.Node.Id)+a.asks)%len(nodes)].Id, &wire.History{})
	for _, node := range a.strangers {
		a.tellHistory(node, &wire.History{})
	}
}

// tellHistory completes a message, and sends it.
func (a *agent) tellHistory(node api.NodeID, h *wire.History) {
	mine := a.env.View().History()
	h.Eras, h.Version, h.Led, h.Idle = mine.Eras, mine.Version, a.led(), !a.env.View().Holds(a.Node.Id)
	a.tell(node, &wire.CatalogRequest{Op: &wire.CatalogRequest_History{History: h}})
}

func (a *agent) tell(node api.NodeID, request *wire.CatalogRequest) {
	a.env.Tell(shard.Address{Node: node}, &wire.Request{Op: &wire.Request_Catalog{Catalog: request}})
}

// compare hears another node's history. It answers even if it is behind, for its own copy may list no node that has a newer one.
func (a *agent) compare(from api.NodeID, told *wire.History) {
	view, theirs := a.env.View(), topology.History{Eras: told.Eras, Version: told.Version}
	order := view.History().Compare(theirs)
	if order != topology.Forked {
		delete(a.rivals, from)
	}
	switch order {
	case topology.Same:
		a.hearRecoveryPoll(from, told)
	case topology.Ahead:
		a.tell(from, &wire.CatalogRequest{Op: &wire.CatalogRequest_News{News: view.Whole()}})
	case topology.Behind:
		// A member that polls again, by a later copy, has begun no era. This node's binding may then run out, or it would never answer.
		if told.Asks != 0 && a.isMember(from) {
			a.wentOn = false
		}
		a.askForCopy(from)
	case topology.Forked:
		a.meetRival(from, theirs, told.Led, told.Idle)
	}
}

// askForCopy answers a node that is ahead, which then sends its whole copy. After a power cut each member of the catalog polls each node
// again and again. If a large cluster's nodes asked every time, the members would do nothing but send copies.
func (a *agent) askForCopy(from api.NodeID) {
	if a.env.Now() < a.nextCopyAt {
		return
	}
	if pause := a.fleetPause(); pause > askInterval {
		a.nextCopyAt = a.env.Now() + pause
	}
	a.tellHistory(from, &wire.History{})
}

// has reports whether the view is the one that a delta leads to, or a later one of the same history.
func (a *agent) has(delta *api.Delta) bool {
	mine := a.env.View().History()
	if delta.Since != 0 {
		return mine.Version >= delta.Version && !mine.Skipped(delta.Version)
	}
	theirs := new(topology.View).Apply(delta).History()
	return mine.Has(theirs.CatalogEra(), theirs.Version)
}
