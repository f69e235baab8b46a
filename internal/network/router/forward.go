package router

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A try may be forwarded: it is sent to one node, which passes it on to another, and the answer comes back the
// same way. The node in the middle decides nothing, and is only a stretch of network that may lose or delay it.
//
// It bypasses a broken link. A leader goes on leading though some client cannot reach it, and moving it would only trade
// that client for another. So the client goes by way of the replica that names the leader, or a gateway by way of its
// own node, if that has a detour. A client that reaches no replica goes by way of any node. journal/recovery/detours.md has the numbers.

const (
	// bypassAfter outlasts the silence after which followers give up a leader that is really gone.
	bypassAfter = 400 * time.Millisecond
	// A missed node is forgotten if nobody names it for missedFor, and a bypass if it brings no answer for bypassFor.
	missedFor, bypassFor = time.Second, 10 * time.Second
)

type forwarding struct {
	bypasses map[api.NodeID]bypass // by the node that is out of reach
	// aloneUntil spares a client that reaches no node at all from going through all of them at every probe.
	aloneUntil time.Duration
}

// bypass is kept for a node that does not answer us, if replicas name it as their leader or none of them answers either.
type bypass struct {
	// via is 0 until the node has been missed for long enough.
	via api.NodeID
	// since is when the present way to it, direct or by via, was chosen or last brought an answer.
	since, until time.Duration
	// untried keeps all but probes off a way that no replica has answered by. Were the shard dead, the calls
	// would wait at that node, and take the memory that the caller needs there for live shards.
	untried bool
}

// via returns the node by which another is reached, or 0 if that is done directly.
func (r *Router) via(node api.NodeID) api.NodeID {
	if via := r.cluster.Via(node); via != 0 || len(r.bypasses) == 0 {
		return via
	}
	b := r.bypasses[node]
	if b.via == 0 || b.untried || r.now >= b.until || r.cluster.Health(b.via) >= Suspect {
		return 0
	}
	return b.via
}

// reach returns the health of the way to a supposed leader. Nobody watches a bypass from end to end.
func (r *Router) reach(node api.NodeID) Health {
	switch {
	case node == 0:
		return Down
	case r.via(node) != 0:
		return Unwatched
	}
	return r.cluster.Health(node)
}

// considerBypass takes a replica's report that the cached leader still leads. It reports whether calls now go by way of that replica.
func (r *Router) considerBypass(c *Call, replica api.NodeID) bool {
	leader := c.route.leader
	missedSince := r.now
	switch health, direct := r.cluster.Health(leader), c.find(leader, 0); {
	case health >= Suspect:
	case health == Unwatched && direct >= 0:
		missedSince = c.tries[direct].sentAt
	case r.via(leader) == 0:
		return false
	}
	b := r.bypasses[leader]
	if r.now >= b.until {
		b = bypass{since: missedSince}
	}
	b.until = max(b.until, r.now+missedFor)
	changed := r.now-b.since >= bypassAfter && (b.via != replica || b.untried)
	if changed {
		b = bypass{via: replica, since: r.now, until: r.now + bypassFor}
	}
	r.bypasses[leader] = b
	return changed
}

// goRound sends a probe by way of a node outside the shard, once a call has long found all replicas out of reach.
// That is far more often a shard that is dead, so another node is tried whenever a bypass lapses without an answer.
func (r *Router) goRound(c *Call) {
	if !r.policy.AnyNode || r.now < max(c.slowAt+bypassAfter, r.aloneUntil, c.route.roundAt) {
		return
	}
	view, inReach := r.cluster.View(), func(node api.NodeID) bool { return r.cluster.Health(node) < Suspect }
	members := view.Shard(c.Shard).GetMembers()
	if slices.ContainsFunc(members, func(m *api.Member) bool { return inReach(m.Node) }) {
		return
	}
	c.route.roundAt = r.now + bypassAfter
	for _, m := range members {
		via := r.via(m.Node)
		if b := r.bypasses[m.Node]; b.untried && r.now < b.until && inReach(b.via) {
			via = b.via
		}
		if via == 0 {
			others := slices.DeleteFunc(view.Nodes(), func(n *api.Node) bool { return n.State != api.Node_ACTIVE || !inReach(n.Id) })
			if len(others) == 0 {
				r.aloneUntil = r.now + missedFor
				return
			}
			via = others[r.rand.IntN(len(others))].Id
			r.bypasses[m.Node] = bypass{via: via, since: r.now, until: r.now + missedFor, untried: true}
		}
		if c.find(m.Node, via) < 0 {
			r.makeRoom(c)
			_ = r.send(c, Try{Node: m.Node, Via: via, toLeader: m.Node == c.route.leader})
		}
	}
	r.makeRoom(c)
}

// makeRoom withdraws the direct tries at followers if they leave no place for another, as five replicas' can.
func (r *Router) makeRoom(c *Call) {
	if len(c.tries) == MaxTries {
		r.withdraw(c, func(t Try) bool { return t.Via == 0 && t.Node != c.route.leader })
	}
}

// heard notes by which way an answer has come.
func (r *Router) heard(node, via api.NodeID, code api.Error_Code) {
	// The node in the middle gives these answers too. It says "unavailable" for as long as it is asked for a node that is gone.
	unsure := code == api.Error_OUTCOME_UNKNOWN || code == api.Error_OVERLOADED
	if len(r.bypasses) == 0 || via != 0 && (code == api.Error_UNAVAILABLE || unsure && r.bypasses[node].untried) {
		return
	}
	switch via {
	case 0:
		delete(r.bypasses, node)
	case r.bypasses[node].via:
		r.bypasses[node] = bypass{via: via, since: r.now, until: r.now + bypassFor}
	}
}
