package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A replica whose majority may be old copies needs the latest catalog (rejoin/doubt.go). Other shards' replicas get that
// from the catalog's leader. The catalog's own have no leader to ask, so they canvass the nodes, which all keep a copy.
//
// Every listed node must answer, also one without replicas, unless an operator has given it up or drained it. The rest get a moment to speak:
// one that was given up may never return, and one that joined after the copies were made is not even known.
// If such a node turns up later with a later copy, the catalog has begun a new timeline, and it is fenced.

const (
	// canvassTime lets a node that is running find one that has just started.
	canvassTime = 1200 * time.Millisecond
	// guardTime outlasts an election. It is bounded because a replica that has been removed meanwhile needs hearsay to find that out.
	guardTime = 10 * time.Second
)

// canvass is what a replica of the catalog has found out. It has two rounds. In the first, any node may still bring a later
// copy. The answers of the second are binding: those who give them take no copy from a node that has not been asked.
type canvass struct {
	bindsAt time.Duration
	binding bool
	// answered holds the nodes that have said in this round that they have no later copy.
	answered map[api.NodeID]bool
}

func (r *replica) planMayBeOld() bool {
	if r.shard != api.CatalogShard {
		return !r.set.viewConfirmed
	}
	return r.canvass == nil || !r.canvass.binding || len(r.uncanvassed()) > 0
}

// askAllNodes goes on for as long as the canvass does, since an answer binds its node only for guardTime.
func (r *replica) askAllNodes(now time.Duration) {
	if r.canvass == nil {
		r.canvass = &canvass{bindsAt: now + canvassTime, answered: map[api.NodeID]bool{}}
	}
	if c := r.canvass; !c.binding && now >= c.bindsAt && len(r.uncanvassed()) == 0 {
		c.binding = true
		clear(c.answered)
	}
	view := r.set.View()
	if r.canvass.binding {
		r.set.guard(nil)
	}
	for _, n := range view.Nodes() {
		if n.Id != r.set.Self {
			r.send(n.Id, &wire.Envelope{Body: &wire.Envelope_Canvass{Canvass: &wire.Canvass{Version: view.Version, Binding: r.canvass.binding}}})
		}
	}
}

// uncanvassed returns the nodes that the canvass waits for.
func (r *replica) uncanvassed() []api.NodeID {
	if r.canvass == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.set.witnesses())), func(node api.NodeID) bool { return node == r.set.Self || r.canvass.answered[node] })
}

// witnesses returns the view's, but for those that an operator has given up while the catalog could not log it.
func (s *Set) witnesses() map[api.NodeID]bool {
	witnesses := s.View().Witnesses()
	maps.DeleteFunc(witnesses, func(node api.NodeID, _ bool) bool { return s.lostNodes[node] })
	if r := s.byShard[api.CatalogShard]; r != nil {
		for _, m := range r.plan().GetMembers() {
			if r.rejoin.IsGivenUp(m.Replica) && s.Peer(m.Node).Down {
				delete(witnesses, m.Node)
			}
		}
	}
	return witnesses
}

// receiveCanvass answers for the node, which need have no replica of the catalog.
func (s *Set) receiveCanvass(from api.NodeID, c *wire.Canvass) {
	switch r, view := s.byShard[api.CatalogShard], s.View(); {
	case c.Answer:
		if r != nil && r.canvass != nil && r.canvass.binding == c.Binding {
			r.canvass.answered[from] = true
		}
	case view.Version > c.Version:
		news := &wire.CatalogRequest{Op: &wire.CatalogRequest_News{News: &wire.News{Whole: view.Whole()}}}
		s.Send(from, &wire.Envelope{Body: &wire.Envelope_Request{Request: &wire.Request{Op: &wire.Request_Catalog{Catalog: news}}}})
	default:
		if c.Binding {
			s.guard(nil)
		}
		s.Send(from, &wire.Envelope{ToShard: api.CatalogShard, Body: &wire.Envelope_Canvass{Canvass: &wire.Canvass{Answer: true, Binding: c.Binding}}})
	}
}

// guard covers the time in which the catalog may be about to begin a timeline, which does not fence anybody yet. The node
// then heeds only the nodes that a canvass by its copy waits for, and the catalog's own members.
func (s *Set) guard(others []*api.Member) {
	heeded := s.witnesses()
	if r := s.byShard[api.CatalogShard]; r != nil {
		others = r.withoutGivenUp(slices.Concat(others, r.applied.Group.Voters, r.applied.Group.Learners))
	}
	for _, m := range others {
		heeded[m.Node] = true
	}
	s.Heeded.Store(&heeded)
	s.Lane.After(guardTime, func() { s.Heeded.CompareAndSwap(&heeded, nil) })
}

// ViewConfirmed says that the catalog's leader has confirmed the view in this run.
func (s *Set) ViewConfirmed() {
	s.viewConfirmed, s.confirmedVersion = true, s.View().Version
	s.Heeded.Store(nil)
	s.ViewSaved(s.savedVersion)
}

// ViewSaved ends the guard for later runs too, once they would start with a view that has been confirmed. One
// that started with the view from before the timeline, and no guard, could take the copy of a node from the lost branch.
func (s *Set) ViewSaved(version uint64) {
	s.savedVersion = version
	if r := s.byShard[api.CatalogShard]; r != nil && r.meta.Guarded && s.viewConfirmed && version >= s.confirmedVersion {
		r.meta.Guarded = false
		r.log.SetMeta(wire.Encode(r.meta))
	}
}
