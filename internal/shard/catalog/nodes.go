package catalog

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (l *leader) heartbeat(r *shard.Request, heartbeat *wire.Heartbeat) {
	reply := l.roll.time.reply()
	// A store that has been forgotten is not listened to, but does get the news.
	if n := l.ahead.Node(heartbeat.Node); n != nil {
		var fresh bool
		fresh, reply.Resend = l.roll.hear(heartbeat)
		reply.Demands = l.roll.demands.sums()
		l.outrunLostVersions(heartbeat.Reports)
		if fresh && heartbeat.Moved != nil {
			l.change(func(e *edit) { relocate(e, n, heartbeat.Moved) })
		}
		if fresh && heartbeat.Incarnation != n.Incarnation {
			l.change(func(e *edit) { noteIncarnation(e.node(n.Id), heartbeat.Incarnation) })
		}
		if fresh && n.GivenUp && !isRetired(l.ahead, n) {
			l.change(func(e *edit) { e.node(n.Id).GivenUp = false })
		}
		l.roll.contact(n.Id).version = l.machine.view.Version
	}
	if heartbeat.Version < l.machine.view.Version {
		reply.Delta = l.machine.since(heartbeat.Version)
	}
	// The answer renews a drained node's lease on its keys (agent/keys.go), which a deposed leader must not. One may have missed the drain too.
	view := l.machine.view
	behind := 0 < view.Version && view.Version < heartbeat.Version
	if view.Drained(heartbeat.Node) && len(view.APIKeys()) > 0 || behind {
		l.term.Barrier(r, func() { answer(r, reply) })
		return
	}
	answer(r, reply)
}

func relocate(e *edit, n, to *api.Node) {
	if !topology.SameSettings(n, to) {
		n = e.node(n.Id)
		n.Address, n.HttpAddress, n.Zone, n.Founder = to.Address, to.HttpAddress, to.Zone, to.Founder
		n.OldestFormat, n.NewestFormat, n.IndexNode = to.OldestFormat, to.NewestFormat, to.IndexNode
	}
}

func (l *leader) join(r *shard.Request, join *wire.Join) {
	e := l.edit()
	id, err := l.admit(e, join)
	if err != nil {
		r.Fail(err)
		return
	}
	l.commit(e, func() { answer(r, &wire.CatalogReply{Node: id, Delta: l.machine.since(0)}) })
}

// admit returns a store's node id, and makes the node if it is new.
func (l *leader) admit(e *edit, join *wire.Join) (api.NodeID, *api.Error) {
	n := join.Node
	if n.GetName() == "" || n.GetStore() == 0 || n.GetAddress() == "" {
		return 0, api.Errorf(api.Error_INVALID, "a node needs a name, a store and an address to join")
	}
	if err := version.Of(n).Check(l.ahead.Format); err != nil {
		return 0, api.Errorf(api.Error_FORBIDDEN, "the cluster's %v", err)
	}
	for _, known := range l.ahead.Nodes() {
		switch {
		case known.Store != n.Store:
		case !current(known):
			return 0, api.Errorf(api.Error_FORBIDDEN, "this directory's store has been replaced by a newer one named %q; start the node on an empty directory", known.Name)
		case known.Name != n.Name:
			return 0, api.Errorf(api.Error_FORBIDDEN, "this directory belongs to node %q; use that name, or an empty directory", known.Name)
		default:
			return known.Id, nil
		}
	}
	if old := nodeNamed(l.ahead, n.Name); old != nil {
		if old.Address == n.Address {
			delete(l.roll.heard, old.Id) // It is down, and `status` need not wait to say so.
		}
		if err := l.mayReplace(old, join.Run); err != nil {
			return 0, err
		}
		e.node(old.Id).State = api.Node_REPLACED
		l.term.Log().Warn("node has come back with a new store; rebuilding its replicas", "name", n.Name)
	}
	e.last.Node++
	id := e.last.Node
	e.nodes[id] = &api.Node{Id: id, Name: n.Name, Store: n.Store, Address: n.Address, HttpAddress: n.HttpAddress, Zone: n.Zone, Founder: n.Founder, Version: e.version}
	e.nodes[id].OldestFormat, e.nodes[id].NewestFormat, e.nodes[id].IndexNode = n.OldestFormat, n.NewestFormat, n.IndexNode
	e.nodes[id].Incarnation = join.Run
	l.roll.admit(id, join.Run)
	return id, nil
}

// mayReplace makes a new store wait while the old one of its name may be running, or is needed. An empty data
// directory may only be a volume that is not mounted, and replicas that were put there would vanish with it.
func (l *leader) mayReplace(old *api.Node, run uint64) *api.Error {
	if l.roll.silence(old.Id) < l.machine.options.ReplaceAfter {
		return api.Errorf(api.Error_UNAVAILABLE, "node %q was running at %s a moment ago; if that has stopped, this one takes its place in a few seconds; "+
			"otherwise stop it, or choose another name", old.Name, old.Address)
	}
	if s := l.mayAwait(old); s != nil {
		return api.Errorf(api.Error_UNAVAILABLE, "this data directory is empty, and shard %d may need the one that node %q had; "+
			"check that its volume is mounted, or see `ledgerline status`", s.Id, old.Name)
	}
	if !l.leadersOutlive(old, run) {
		return api.Errorf(api.Error_UNAVAILABLE, "the shards that node %q has held have yet to show that they serve without its data directory", old.Name)
	}
	return nil
}

// mayAwait returns a shard without a leader that a store holds or has held, or nil. After a restore the latest copy may be on a former holder,
// and the shard waits for that only while the catalog lists it. So only an operator may end the wait.
func (l *leader) mayAwait(n *api.Node) *api.Shard {
	for _, s := range l.ahead.Shards() {
		holds := slices.ContainsFunc(s.Members, func(m *api.Member) bool { return m.Node == n.Id && !m.GivenUp })
		if leader, _ := l.roll.heard.leader(s); (holds || hasHeld(n, s)) && leader == 0 && !n.GivenUp {
			l.roll.contact(n.Id).missedAt = l.term.Now()
			return s
		}
	}
	return nil
}

func hasHeld(n *api.Node, s *api.Shard) bool {
	return slices.ContainsFunc(s.Removals, func(r *api.Removal) bool { return r.Node == n.Id }) && !topology.Abandoned(s)
}

// leadersOutlive reports whether the shards that a store has held have each been heard to have a leader since a run first asked to do without it.
// An earlier report is kept for some seconds, and may be from before a restore.
func (l *leader) leadersOutlive(n *api.Node, run uint64) bool {
	c := l.roll.contact(n.Id)
	if c.missedBy != run {
		c.missedBy, c.missedAt = run, l.term.Now()
	}
	return n.GivenUp || every(l.ahead.Shards(), func(s *api.Shard) bool {
		leader, _ := l.roll.heard.leader(s)
		return !hasHeld(n, s) || leader != 0 && l.roll.contact(leader).at > c.missedAt
	})
}

func nodeNamed(view *topology.View, name string) *api.Node {
	for _, n := range view.Nodes() {
		if n.Name == name && current(n) {
			return n
		}
	}
	return nil
}

// drain starts to empty a node, or stops.
func (l *leader) drain(e *edit, name string, start bool) *api.Error {
	n := nodeNamed(l.ahead, name)
	if n == nil {
		return api.Errorf(api.Error_NOT_FOUND, "there is no node named %q", name)
	}
	if start == (n.State == api.Node_DRAINING) {
		return nil
	}
	if isRetired(l.ahead, n) {
		return api.Errorf(api.Error_INVALID, "node %q is drained for good, so nothing would wait for its disk after a restore; start it on an empty directory", name)
	}
	if !start {
		e.node(n.Id).State = api.Node_ACTIVE
		return nil
	}
	if err := checkRoomWithout(l.ahead, n, l.ahead.MostReplicas()); err != nil {
		if err := checkRoomWithout(l.ahead, n, l.ahead.MostReplicasInUse()); err != nil {
			return err
		}
		lowerDroppedReplicas(e)
	}
	e.node(n.Id).State, e.node(n.Id).KnowsDrained = api.Node_DRAINING, false
	l.roll.contact(n.Id).drainedAt = 0
	return nil
}

// checkRoomWithout refuses to drain a node if the others have no good places for so many replicas of a shard.
func checkRoomWithout(view *topology.View, n *api.Node, wanted int) *api.Error {
	others := 0
	for _, other := range view.Nodes() {
		if other != n && other.State == api.Node_ACTIVE {
			others++
		}
	}
	if others < wanted {
		return api.Errorf(api.Error_INVALID, "draining %q would leave %d active nodes for %d replicas; add a node first", n.Name, others, wanted)
	}
	// Three replicas crowd only once a whole zone is gone. That is how an operator gives one up, and zoneNotes says what it costs.
	if wanted > api.DefaultReplicas && activeZones(view, 0).outliveOne(wanted) && !activeZones(view, n.Id).outliveOne(wanted) {
		return api.Errorf(api.Error_INVALID, "draining %q would put most of some shards' %d replicas in one zone; add a node to zone %q first", n.Name, wanted, n.Zone)
	}
	return nil
}

// tendNodes notes who has gone away or come back, and forgets replaced stores.
func (l *leader) tendNodes(e *edit) {
	if l.noteDrained(e); l.roll.isWaking() {
		return
	}
	for _, n := range l.ahead.Nodes() {
		switch absence := l.noteAbsence(e, n); {
		case n.State == api.Node_ACTIVE && absence >= l.awayAfter():
			e.node(n.Id).State = api.Node_AWAY
			l.term.Log().Warn("node is away; rebuilding its replicas elsewhere", "name", n.Name)
		case n.State == api.Node_AWAY && l.roll.heard.up(n.Id):
			e.node(n.Id).State = api.Node_ACTIVE
			l.term.Log().Info("node is back", "name", n.Name)
		case l.isLongGone(n) && !n.GivenUp && mayRetire(l.ahead, n):
			e.node(n.Id).State, e.node(n.Id).KnowsDrained, e.node(n.Id).Retired = api.Node_DRAINING, false, true
			l.term.Log().Warn("node has long been away, and is empty; draining it for good", "name", n.Name)
		case n.GivenUp && mayRetire(l.ahead, n):
			e.node(n.Id).State, e.node(n.Id).KnowsDrained = api.Node_DRAINING, false
			l.term.Log().Info("node is given up and empty; draining it for good", "name", n.Name)
		case n.State != api.Node_REPLACED:
		case l.hasReturned(n):
			e.node(nodeNamed(l.ahead, n.Name).Id).State = api.Node_REPLACED
			e.node(n.Id).State = api.Node_ACTIVE
			l.term.Log().Warn("node has come back with its earlier store", "name", n.Name)
			return // The view does not show this yet, and another store of that name may have returned too.
		case l.ahead.CountOn(n.Id) == 0 && l.mayAwait(n) == nil && l.leadersOutlive(n, l.roll.firstCall):
			e.nodes[n.Id] = nil
		}
	}
}

// noteAbsence returns for how long a node has been silent, in this term and those before. On noisy machines the catalog may change
// leaders every minute, and a dead node's replicas must still be rebuilt. So the silence is logged whenever this term's has doubled.
func (l *leader) noteAbsence(e *edit, n *api.Node) time.Duration {
	const firstNoteDivisor = 30
	c, silence := l.roll.contact(n.Id), l.roll.silence(n.Id)
	if l.roll.heard.up(n.Id) || !l.roll.called() {
		if l.roll.heard.up(n.Id) && n.SilentMs > 0 {
			e.node(n.Id).SilentMs = 0
		}
		c.notedSilence = 0
		return silence
	}
	absence := time.Duration(n.SilentMs)*time.Millisecond + silence - c.notedSilence
	due := silence >= max(2*c.notedSilence, l.awayAfter()/firstNoteDivisor, downAfter)
	if due && n.State == api.Node_ACTIVE && version.Has(l.ahead.Format, version.SilenceAcrossTerms) {
		e.node(n.Id).SilentMs, c.notedSilence = uint64(absence.Milliseconds()), silence
	}
	return absence
}

// hasReturned reports whether a replaced store is running, and the one that replaced it is not.
func (l *leader) hasReturned(n *api.Node) bool {
	return l.roll.heard.up(n.Id) && l.roll.silence(nodeNamed(l.ahead, n.Name).GetId()) >= downAfter && l.roll.silence(n.Id) < downAfter/2
}
