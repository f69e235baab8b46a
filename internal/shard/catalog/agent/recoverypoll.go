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

// A node's view may be an old copy, as the rest of its disk may be. So a shard most of whose voters may be old copies goes on
// only once the catalog's leader has confirmed the view. The catalog's own replicas have no leader to ask, so their agents poll the nodes.
//
// Every listed node must show the same copy, unless it is drained and empty: one that was away or given up may have returned since, and
// taken writes. Only an operator's give-up stands in for that.
// The rest get a moment to speak, since one that joined later is not even listed.
// A last round then binds those that have spoken to heed nobody else until the era has begun. So a node that calls just too late
// cannot win some of them over to its history while the others leave it. A binding is stored, so that a restart does not end it.
//
// A poll is a recovery poll without that last round. It lets a replica of the catalog hear of every give-up before it empties itself for another.

const (
	// listenTime lets a node that is running find one that has just started. It is that of package bootstrap.
	listenTime  = 2 * time.Second
	askInterval = 100 * time.Millisecond
	// maxConfirmsPerSecond is for all nodes together.
	maxConfirmsPerSecond = 600
	// maxPolledPerSecond leaves a member the time to take the answers. Otherwise its repeated questions would pile up ahead of them.
	maxPolledPerSecond = 2000
	// A binding round that some node has not answered in this time is called off.
	bindWithin = 2 * time.Second
	// boundFor outlasts an election. It ends at all because the recovery poll may fail. A node whose own replica has gone on stays bound.
	boundFor = 10 * time.Second
	// inheritFor lets a node that has restarted while it was bound hear of the era. It takes part in no other recovery poll meanwhile, since it may be deaf to a node that knows better.
	inheritFor = 3 * time.Second
)

type standing struct {
	began time.Duration
	// A confirmation counts only if no doubt has arisen since it was asked for.
	confirmed, confirming bool
	doubts                int
	confirmAt             time.Duration
	// excused holds the nodes that an operator has given up since the last confirmation.
	excused map[api.NodeID]bool
	// recoveryPoll is nil unless this node's replica of the catalog is unconfirmed.
	recoveryPoll *recoveryPoll
	// poll is nil unless that replica is stale.
	poll *recoveryPoll
	// needed are the nodes by whose answers that replica goes on. They are awaited even if drained, since a binding would shut them out.
	needed []api.NodeID
	// heeded is nil unless the node is bound.
	heeded     map[api.NodeID]bool
	boundUntil time.Duration
	wentOn     bool
	// inherited says that the binding is an earlier run's.
	inherited bool
}

// recoveryPoll is one round of asking the nodes whether they have a version.
type recoveryPoll struct {
	id, version    uint64
	beganAt, askAt time.Duration
	// binds is empty in a round that is not binding.
	binds    []api.NodeID
	answered map[api.NodeID]bool
}

func (a *agent) tickStanding() {
	if a.heeded != nil && !a.wentOn && a.env.Now() >= a.boundUntil {
		a.heeded, a.inherited = nil, false
	}
	report := a.catalogsReport()
	if report.GetUnconfirmed() {
		a.needed = report.Answered
	}
	switch {
	case !report.GetUnconfirmed():
		a.recoveryPoll = nil
	case a.recoveryPoll == nil:
		a.doubt()
		a.beginRound(nil)
		fallthrough
	case !a.confirmed:
		a.askNodes()
	}
	a.tickPoll(report.GetStale())
	a.confirm()
	a.publish()
}

// catalogsReport returns what this node's replica of the catalog says, or nil. No shard has a lower id.
func (a *agent) catalogsReport() *wire.Report {
	if reports, _ := a.env.Reports(); len(reports) > 0 && reports[0].Shard == api.CatalogShard {
		return reports[0]
	}
	return nil
}

func (a *agent) tickPoll(wanted bool) {
	if !wanted {
		a.poll = nil
		return
	}
	if a.poll == nil || a.poll.version != a.env.View().Version {
		a.poll = a.newRound(nil)
	}
	a.ask(a.poll)
}

func (a *agent) doubt() {
	a.confirmed = false
	a.doubts++
}

// fleetPause is the time between a node's questions, if every node may be asking the same of the catalog's members.
func (a *agent) fleetPause() time.Duration {
	return max(askInterval, time.Duration(a.env.View().Size())*time.Second/maxConfirmsPerSecond)
}

// confirm reads, because a leader that has been deposed still answers heartbeats.
func (a *agent) confirm() {
	if a.confirmed || a.confirming || a.env.Now() < a.confirmAt {
		return
	}
	// After a power cut every node asks, while the catalog's members are busy with their recovery poll.
	a.confirming, a.confirmAt = true, a.env.Now()+a.fleetPause()
	absence := a.absence.number
	doubts, read := a.doubts, &wire.CatalogRequest_Read{Read: a.env.View().Read()}
	a.env.Call(api.CatalogShard, &wire.Request{Op: &wire.Request_Catalog{Catalog: &wire.CatalogRequest{Op: read}}}, beatTimeout, func(reply *wire.Reply) {
		a.confirming = false
		delta := reply.GetCatalog().GetDelta()
		if a.noteAbsence(); delta == nil || absence != a.absence.number {
			return
		}
		if a.takeKeys(delta); doubts == a.doubts && a.has(delta) {
			a.confirmed, a.heeded, a.wentOn, a.inherited = true, nil, false, false
			a.absence.confirmed = delta.Version
			a.endAbsence()
			clear(a.excused)
			a.publish()
		}
	})
}

func (a *agent) beginRound(binds []api.NodeID) {
	a.wentOn, a.recoveryPoll = false, a.newRound(binds)
}

func (a *agent) newRound(binds []api.NodeID) *recoveryPoll {
	return &recoveryPoll{
		id: a.env.Rand().Uint64() | 1, version: a.env.View().Version, beganAt: a.env.Now(),
		binds: binds, answered: map[api.NodeID]bool{a.Node.Id: binds == nil},
	}
}

func (a *agent) askNodes() {
	switch c, now := a.recoveryPoll, a.env.Now(); {
	case c.version != a.env.View().Version, c.binds != nil && (a.outnumbered || now-c.beganAt >= bindWithin && len(a.unheard(c)) > 0):
		a.beginRound(nil)
	case c.binds == nil && a.hasListened(c) && !a.outnumbered && !a.viewIsCopied():
		a.beginRound(slices.Sorted(maps.Keys(c.answered)))
		round := a.recoveryPoll
		a.bindDurably(round.binds, func() { round.answered[a.Node.Id] = true })
	}
	a.ask(a.recoveryPoll)
}

// hasListened reports whether the nodes that are awaited have answered a round, and the rest have had their moment.
func (a *agent) hasListened(c *recoveryPoll) bool {
	return len(a.unheard(c)) == 0 && a.env.Now()-a.began >= listenTime
}

func (a *agent) ask(c *recoveryPoll) {
	if a.env.Now() < c.askAt {
		return
	}
	var asked time.Duration
	for _, n := range a.env.View().Nodes() {
		if n.Id != a.Node.Id && !c.answered[n.Id] && (c.binds == nil || slices.Contains(c.binds, n.Id)) {
			a.tellHistory(n.Id, &wire.History{Asks: c.id, Binds: c.binds})
			asked++
		}
	}
	c.askAt = a.env.Now() + max(askInterval, asked*time.Second/maxPolledPerSecond)
}

// unheard returns the nodes for which a round waits.
func (a *agent) unheard(c *recoveryPoll) (nodes []api.NodeID) {
	if c.binds != nil {
		return slices.DeleteFunc(slices.Clone(c.binds), func(node api.NodeID) bool { return c.answered[node] })
	}
	for _, node := range a.awaited() {
		if !c.answered[node] && !a.excused[node] {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// hearRecoveryPoll takes a question or an answer from a node that has the same copy.
func (a *agent) hearRecoveryPoll(from api.NodeID, told *wire.History) {
	for _, c := range []*recoveryPoll{a.recoveryPoll, a.poll} {
		if c != nil && told.Answers == c.id && !c.answered[from] {
			c.answered[from] = true
		}
	}
	answer := func() { a.tellHistory(from, &wire.History{Answers: told.Asks}) }
	switch {
	case told.Asks == 0 || a.inherited && len(told.Binds) == 0:
	case a.viewIsCopied():
	case len(told.Binds) > 0:
		a.bindDurably(told.Binds, answer)
	default:
		answer()
	}
}

// viewIsCopied reports whether this node must stay out of a recovery poll. A copy's view shows no more than a dark machine does:
// the node's own disk may have given the others up since, and taken writes without them.
func (a *agent) viewIsCopied() bool { return a.ViewIsCopied != nil && a.ViewIsCopied() }

// bindDurably calls done once a restart would not end the binding. A disk that hangs must not hold the cluster up, though.
func (a *agent) bindDurably(nodes []api.NodeID, done func()) {
	if a.bind(nodes); a.env.DiskStuck() {
		done()
		return
	}
	a.env.StoreBinding(slices.Sorted(maps.Keys(a.heeded)), done)
}

// inherit goes on with the binding of an earlier run. The time for which this node listens begins only after that.
func (a *agent) inherit(nodes []api.NodeID) {
	a.bind(nodes)
	a.boundUntil = a.env.Now() + inheritFor
	a.began, a.inherited = a.boundUntil, true
}

func (a *agent) bind(nodes []api.NodeID) {
	heeded := map[api.NodeID]bool{}
	maps.Copy(heeded, a.heeded) // Each replica of the catalog has a recovery poll of its own.
	for _, node := range nodes {
		heeded[node] = true
	}
	a.heeded, a.boundUntil, a.inherited = heeded, a.env.Now()+boundFor, false
	a.doubt()
	a.publish()
}

// hearNews takes another node's copy. One that is bound takes only the era that it is bound for. That goes on from this very
// version, unless the log had changes that no view had. The catalog's members are believed in that, since they are bound too.
func (a *agent) hearNews(from api.NodeID, whole *api.Delta) {
	view, member := a.env.View(), a.isMember(from)
	awaited := func(e *api.Era) bool {
		return e.Parent == view.History().CatalogEra() && (e.After == view.Version || member)
	}
	if a.heeded == nil || slices.ContainsFunc(new(topology.View).Apply(whole).History().Eras, awaited) {
		a.learn(whole)
	}
}

func (a *agent) isMember(node api.NodeID) bool {
	return slices.ContainsFunc(a.env.View().Shard(api.CatalogShard).GetMembers(), func(m *api.Member) bool { return m.Node == node })
}

// unbind follows a new view, which the catalog has gone on to.
func (a *agent) unbind() {
	a.heeded, a.wentOn, a.inherited = nil, false, false
	a.publish()
}

// Excuse also ends an earlier confirmation, since the replicas that are left may have fallen behind since.
func (a *agent) Excuse(lost *wire.Lost) {
	for _, node := range lost.Nodes {
		a.excused[node] = true
	}
	a.wentOn = false
	a.doubt()
	a.publish()
}

func (a *agent) publish() {
	s := &shard.Standing{Confirmed: a.confirmed, Led: a.led(), Heeded: a.heeded, Rivals: slices.Sorted(maps.Keys(a.rivals))}
	// The catalog takes a node whose disk hangs for silent.
	if s.Drained = a.env.View().Drained(a.Node.Id); s.Drained && !a.env.DiskStuck() {
		s.LeaseUntil, s.WallLeaseUntil = a.keys.leaseUntil, a.keys.wallLeaseUntil
	}
	if c := a.recoveryPoll; c != nil && a.confirmed {
		s.RecoveryPolled = true
	} else if c != nil && c.version == a.env.View().Version {
		s.Unheard = a.unheard(c)
		s.RecoveryPolled = c.binds != nil && len(s.Unheard) == 0
		a.wentOn = a.wentOn || s.RecoveryPolled
	}
	if c := a.poll; c != nil && c.version == a.env.View().Version {
		s.Unheard, s.Polled = a.unheard(c), a.hasListened(c)
	}
	a.env.SetStanding(s)
}
