package agent

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Agents compare their copies of the catalog while it does not answer, and when they find themselves on different timelines.
// Whichever has an earlier part of the other's history gets the other's copy. Two that have forked cannot be merged, so one gives way.

const (
	maxStrangers = 8
	// A node counts as served by its catalog for so long after an answer.
	servedFor = 2 * beatInterval
	// After so long without an answer, a node gives way to any branch that has a working catalog.
	abandonAfter = 2 * servedFor
)

func (a *agent) Met(node api.NodeID) {
	if !slices.Contains(a.strangers, node) {
		a.strangers = append(a.strangers[max(len(a.strangers)+1-maxStrangers, 0):], node)
	}
	a.tellHistory(node)
}

// askAround asks some other node for a newer copy. The catalog may be down just
// because this node, by its old copy, looks for its replicas in the wrong places.
// The copy can be so old that none of its nodes is left, so the strangers are asked too.
func (a *agent) askAround() {
	nodes := a.env.View().Nodes()
	a.tellHistory(nodes[a.env.Rand().IntN(len(nodes))].Id)
	for _, node := range a.strangers {
		a.tellHistory(node)
	}
}

// tellHistory does so once in a tick at most.
func (a *agent) tellHistory(node api.NodeID) {
	if !a.compared[node] {
		a.compared[node] = true
		mine := a.env.View().History()
		a.tell(node, &wire.CatalogRequest{Op: &wire.CatalogRequest_History{History: &wire.History{Timelines: mine.Timelines, Version: mine.Version}}})
	}
}

func (a *agent) tell(node api.NodeID, request *wire.CatalogRequest) {
	a.env.Tell(shard.Address{Node: node}, &wire.Request{Op: &wire.Request_Catalog{Catalog: request}})
}

// compare hears another node's history. It answers even if it is behind, for its own copy may list
// no node that has a newer one. Across a fork only a node whose catalog works passes its copy on.
func (a *agent) compare(from api.NodeID, theirs topology.History) {
	view := a.env.View()
	switch mine := view.History(); {
	case mine.Includes(theirs) && theirs.Includes(mine):
	case theirs.Includes(mine):
		a.tellHistory(from)
	case mine.Includes(theirs), a.served():
		a.tell(from, &wire.CatalogRequest{Op: &wire.CatalogRequest_News{News: &wire.News{Whole: view.Whole(), Served: a.served()}}})
	default:
		a.tellHistory(from)
	}
}

func (a *agent) served() bool { return a.confirmed && a.env.Now()-a.answeredAt < servedFor }

// follows reports whether the node is to go on with a view, which is of a working catalog if served is set.
// If the node has a branch that must end, and a store that the other does not need, it is expelled.
func (a *agent) follows(view *topology.View, served bool) bool {
	mine, theirs := a.env.View().History(), view.History()
	switch {
	case mine.Includes(theirs):
		return false
	case theirs.Includes(mine):
		// The last run may have made replicas by a copy that it had yet to save.
		if theirs.Timeline() == mine.Timeline() || !theirs.Skipped(a.env.NewestReplica()) {
			return true
		}
	case !served, mine.Outranks(theirs) && a.env.Now()-a.answeredAt < abandonAfter:
		return false
	}
	// A node that is needed was asked before the catalog went on, or has survived an operator's word. Only its copy was ahead.
	if theirs.Left(mine.Timeline()) && theirs.Version > mine.Version && view.Holders()[a.Node.Id] {
		return true
	}
	if a.Expelled != nil {
		a.env.Log().Error("this store is from a branch of history that the cluster has left, by a restore from backups or by a give-up; "+
			"it is set aside, and the writes that only that branch had are in it", "version", mine.Version)
	}
	a.expel()
	return false
}
