package router

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// The calls of one client share their probes (search.go), but those of many clients cannot. Among thousands of clients nearly every
// waiting call is alone on its route, and if each probed at a route's pace, the nodes would do nothing but turn probes away.
// So a client earns its probes by its calls, as gRPC's clients earn their retries. Without any to spare a call has only
// a few of its own, which is enough to find any leader. Nor do probes go to a node that has asked to be avoided.

const (
	// A probe costs as much as so many calls earn. What may be saved up lasts one call for a failover.
	callsPerProbe, mostSavedProbes = 10, 32
	// A call's own probes for a missing leader are between these times apart. The second is short enough to keep a bypass in mind (missedFor).
	leastOwnPause, mostOwnPause = 100 * time.Millisecond, 800 * time.Millisecond
	// avoidFor is how long a node's request to be avoided holds.
	avoidFor = 3 * time.Second
)

type budget struct {
	// spent counts the calls that it would take to earn all the probes back.
	spent        int
	avoidedUntil map[api.NodeID]time.Duration
}

func (b *budget) earn() { b.spent = max(b.spent-1, 0) }

// affords reports whether a call may be a probe now, and pays for that. Its first for a leader that is missing is free.
func (r *Router) affords(c *Call, lacksLeader bool) bool {
	pause := doubtLiveAfter
	if lacksLeader {
		pause = min(max(c.probedAt-c.began, leastOwnPause), mostOwnPause)
	}
	switch {
	case !r.policy.Budgeted, lacksLeader && !c.probed, r.now >= c.probedAt+pause:
	case r.spent < callsPerProbe*mostSavedProbes:
		r.spent += callsPerProbe
	default:
		return false
	}
	return true
}

// avoids reports whether a replica is to get no probes: its node has asked for that, and another of the shard's is in reach.
func (r *Router) avoids(node api.NodeID, members []*api.Member) bool {
	if r.now >= r.avoidedUntil[node] {
		return false
	}
	for _, m := range members {
		if r.now >= r.avoidedUntil[m.Node] && r.cluster.Health(m.Node) < Suspect {
			return true
		}
	}
	return false
}
