package router

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// When a leader fails, thousands of calls may be waiting for it. If each asked the other replicas for itself, they
// would slow the very election that they wait for. So they wait on their shard's route, with no timer but their deadline.
// Now and then one of them is sent to every replica as a probe. A replica serves it or says who leads, and that releases them all.

const (
	// Probes for a lost leader are 5 to 25 ms apart for a second or so, which outlasts a failover, and later four times that.
	probesPerDoubling, maxProbeDoublings = 64, 2
	// At most so many shards are probed in one tick for being merely slow. When a whole cluster is slow, more would only make it slower.
	maxSlowProbes = 16
	// A leader that stays slow is more likely overloaded than lost, so those probes grow rarer too.
	slowProbesPerDoubling, longestSlowProbeInterval = 6, 400 * time.Millisecond
	// A driver that probes once in a tick makes so many in a second.
	outageAfterProbes = 20
	// If a crowd of shards is sought at once, and one has never answered, then fewer probes show that it is no mere
	// failover. That is so after a power cut. A crowd alone shows nothing, since one node may lead hundreds of shards.
	crowd, crowdAfterProbes = 48, 1
	// A leader whose node is up is trusted until it has answered no call for this long. Its lane may hang,
	// and then it cannot say that the others have elected another.
	doubtLiveAfter = 2 * time.Second
	// A node that has been silent for so long leads nothing any more, unless it is only this client that cannot reach it.
	passSilentAfter = 500 * time.Millisecond
	// maxCandidates bounds the waiting calls that are looked at to find a probe.
	maxCandidates = 8
	// A call of over largeBytes that its leader has is a probe no oftener than its size allows, or than once in maxLargePause.
	largeBytes, pausePerByte, maxLargePause = 16 << 10, 4 * time.Microsecond, time.Second
)

type leaderCache struct {
	routes map[api.ShardID]*route // by shard
	// prunedBy is the view by which routes were last pruned.
	prunedBy *topology.View
	// searching holds the routes that have had waiting calls since the last tick. None is due before nextProbe.
	searching []*route
	nextProbe time.Duration
	released  []*Call // scratch
	// silentSince has when each node last became Suspect. Only a driver that is Budgeted keeps it.
	silentSince map[api.NodeID]time.Duration
}

// route is what the calls to one shard know together.
type route struct {
	// leader is 0 once it has denied that it leads, until another is named.
	leader api.NodeID
	// waiting holds the calls that are slow or parked, or whose leader is suspect. Of them all, so many are parked.
	waiting []*Call
	parked  int

	searching bool
	// No probe is sent before probeAt, nor one for a leader that is merely slow before slowProbeAt.
	probeAt, slowProbeAt time.Duration
	// No probe goes by way of a node outside the shard before roundAt.
	roundAt time.Duration
	// probes counts those since a leader last answered.
	probes int
	// answered says that some leader has.
	answered bool
	// passedAt is when a leader was last passed over for its silence.
	passedAt time.Duration
	// doubtAt is when a leader whose node is up is next doubted. It is 0 unless a call has waited since one last answered.
	doubtAt time.Duration
}

func (r *Router) routeOf(shard api.ShardID) *route {
	rt := r.routes[shard]
	if rt == nil {
		listed := r.cluster.View().Shard(shard)
		rt = &route{leader: listed.GetPreferredLeader()}
		if rt.leader == 0 && len(listed.GetMembers()) > 0 {
			rt.leader = listed.Members[0].Node
		}
		r.routes[shard] = rt
	}
	return rt
}

// Avoid takes a node's report that it leads nothing, so that each of its shards need not be found out at its slow pace.
// Their next calls go to another replica, which leads or says who does. If that is the node after all, they go back.
// The driver says which shards it routes through this router.
func (r *Router) Avoid(node api.NodeID, routes func(api.ShardID) bool, now time.Duration) {
	r.now, r.avoidedUntil[node] = now, now+avoidFor
	for _, shard := range r.cluster.View().Shards() {
		if !routes(shard.Id) {
			continue
		}
		rt := r.routeOf(shard.Id)
		if rt.leader == node {
			r.passOver(rt, shard.Members)
		}
	}
}

// passOver has a route's next call go to another replica than its leader, unless a search is under way.
func (r *Router) passOver(rt *route, members []*api.Member) {
	if len(rt.waiting) > 0 {
		return
	}
	for _, m := range members {
		if m.Node != rt.leader && !m.Leaving && r.cluster.Health(m.Node) < Suspect && !r.avoids(m.Node, members) {
			rt.leader = m.Node
			return
		}
	}
}

// passSilent passes over a leader whose node has been silent for longer than a failover takes, once in each silence. A client that
// seldom calls a shard would otherwise ask every replica each time, and its write would stay in doubt whatever the new leader said.
func (r *Router) passSilent(c *Call) {
	if rt := c.route; len(r.silentSince) > 0 && r.reach(rt.leader) == Suspect {
		if since, silent := r.silentSince[rt.leader]; silent && rt.passedAt < since && r.now >= since+passSilentAfter {
			rt.passedAt = r.now
			r.passOver(rt, r.cluster.View().Shard(c.Shard).GetMembers())
		}
	}
}

// pruneRoutes forgets the shards that have left the view. An open call keeps its own route.
func (r *Router) pruneRoutes() {
	view := r.cluster.View()
	if view == r.prunedBy {
		return
	}
	r.prunedBy = view
	for shard := range r.routes {
		if view.Shard(shard) == nil {
			delete(r.routes, shard)
		}
	}
}

func (c *Call) setParked(parked bool) {
	switch {
	case parked && !c.parked:
		c.route.parked++
	case !parked && c.parked:
		c.route.parked--
	}
	c.parked = parked
}

func (r *Router) setWaiting(c *Call, waiting bool) {
	switch rt := c.route; {
	case waiting && c.waitingAt < 0:
		c.waitingAt = len(rt.waiting)
		rt.waiting = append(rt.waiting, c)
	case !waiting && c.waitingAt >= 0:
		last := len(rt.waiting) - 1
		rt.waiting[c.waitingAt] = rt.waiting[last]
		rt.waiting[c.waitingAt].waitingAt = c.waitingAt
		rt.waiting[last] = nil
		rt.waiting, c.waitingAt = rt.waiting[:last], -1
	}
}

// followHint sends the waiting calls to a leader that has only been named, but for those that have followed too many hints.
func (r *Router) followHint(rt *route) {
	r.release(rt, func(c *Call) {
		if c.redirects <= freeRedirects {
			c.setParked(false)
		}
	})
}

// confirmLeader sends the waiting calls to a leader that has answered, whatever its node's health is thought to be.
func (r *Router) confirmLeader(rt *route, node api.NodeID) {
	rt.probes, rt.answered, rt.doubtAt = 0, true, 0
	if node == rt.leader && rt.parked == 0 {
		return
	}
	rt.leader = node
	r.release(rt, func(c *Call) {
		c.redirects = 0
		c.setParked(false)
		if r.now >= c.pausedUntil && r.reach(node) == Down {
			_ = r.sendToLeader(c)
		}
	})
}

func (r *Router) release(rt *route, prepare func(*Call)) {
	r.released = append(r.released, rt.waiting...)
	for _, c := range r.released {
		prepare(c)
	}
	for _, c := range r.released {
		r.advance(c)
	}
	clear(r.released)
	r.released = r.released[:0]
}

// search keeps a route probed for as long as calls wait on it. A leader that is lost is looked for at once.
func (r *Router) search(rt *route) {
	if rt.doubtAt == 0 {
		rt.doubtAt = r.now + doubtLiveAfter
	}
	if !rt.searching {
		rt.searching = true
		r.searching = append(r.searching, rt)
	}
	if r.lacksLeader(rt) && r.now >= rt.probeAt {
		r.probe(rt)
	}
	r.nextProbe = min(r.nextProbe, r.probeDue(rt))
}

func (r *Router) lacksLeader(rt *route) bool { return rt.parked > 0 || r.reach(rt.leader) >= Suspect }

// IsOut reports whether a shard's calls are waiting for a leader to be found. One that is only suspect
// does not count: on a full link most are, and their calls are still on their way.
func (r *Router) IsOut(shard api.ShardID) bool {
	rt := r.routes[shard]
	return rt != nil && rt.parked > 0
}

func (r *Router) probeDue(rt *route) time.Duration {
	switch {
	case r.lacksLeader(rt):
		return rt.probeAt
	case r.policy.ProbeLive || r.reach(rt.leader) == Unwatched:
		return rt.slowProbeAt
	}
	return max(rt.slowProbeAt, rt.doubtAt)
}

// probeAll goes through the routes in random order, so that a shard which stays slow holds up no other.
func (r *Router) probeAll() {
	r.searching = slices.DeleteFunc(r.searching, func(rt *route) bool {
		rt.searching = len(rt.waiting) > 0
		return !rt.searching
	})
	r.rand.Shuffle(len(r.searching), func(i, j int) { r.searching[i], r.searching[j] = r.searching[j], r.searching[i] })
	r.nextProbe = Never
	slowProbes := 0
	for _, rt := range r.searching {
		switch {
		case r.now < r.probeDue(rt):
		case r.lacksLeader(rt):
			r.probe(rt)
		case slowProbes < maxSlowProbes:
			slowProbes++
			r.probe(rt)
		default:
			rt.slowProbeAt = r.now + r.backoff(0)
		}
		r.nextProbe = min(r.nextProbe, r.probeDue(rt))
	}
}

// spares reports whether a large call, or one behind many others, is to be no probe now. Its leader may seem silent only because the link is full, and copies would keep it so.
func (c *Call) spares(now time.Duration) bool {
	pause := c.Crossing
	if c.Bytes > largeBytes {
		pause = c.Dwell + min(time.Duration(c.Bytes)*pausePerByte, maxLargePause)
	}
	return now < c.probedAt+pause && !c.parked && c.find(c.route.leader, 0) >= 0
}

// probe sends one of the waiting calls to every replica that does not have it. The next probe follows after a
// pause, and not when this one is answered: a replica may hold it for the length of an election.
func (r *Router) probe(rt *route) {
	lacksLeader := r.lacksLeader(rt)
	rt.probeAt = r.now + r.backoff(min(rt.probes/probesPerDoubling, maxProbeDoublings))
	rt.slowProbeAt = r.now + min(r.policy.SlowProbeInterval<<min(rt.probes/slowProbesPerDoubling, 4), longestSlowProbeInterval)
	if rt.probes >= outageAfterProbes || !rt.answered && rt.probes >= crowdAfterProbes && len(r.searching) >= crowd {
		seekers := min(r.cluster.View().Size()+len(r.searching), crowd) // A few may as well be prompt.
		due := r.now + r.policy.OutageProbeInterval*time.Duration(seekers)/crowd
		rt.probeAt, rt.slowProbeAt = max(rt.probeAt, due), max(rt.slowProbeAt, due)
	}
	rt.probes++
	first := r.rand.IntN(len(rt.waiting))
	for i := range min(len(rt.waiting), maxCandidates) {
		c := rt.waiting[(first+i)%len(rt.waiting)]
		if newest := rt.waiting[len(rt.waiting)-1]; i == maxCandidates-1 && !newest.probed {
			c = newest // It may be the only one that has a probe of its own to spare.
		}
		if r.now < c.pausedUntil || r.now >= min(c.lastSend, c.dueAt) || !lacksLeader && r.now < c.slowAt {
			continue
		}
		if c.spares(r.now) || !r.affords(c, lacksLeader) {
			continue
		}
		if c.probedAt, c.probed = r.now, true; c.parked && rt.probes%failuresToRefresh == 0 {
			r.cluster.RefreshView()
		}
		rt.doubtAt = r.now + doubtLiveAfter
		r.goRound(c)
		if rt.leader != 0 {
			_ = r.sendToLeader(c)
		}
		r.sendToFollowers(c, MaxTries)
		r.schedule(c)
		return
	}
}
