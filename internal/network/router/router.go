// Package router decides where and when a request is sent, until its shard's leader has answered it.
//
// It owns the leader cache, the search for a new leader, hedging, back-off, forwarding round a broken
// link, and the rules for a write whose outcome is in doubt. It is a state machine: it has no clock,
// goroutine or socket, and never sees a request's content. Three drivers run it:
//
//	dispatch   on goroutines, for the Go client and the gateway
//	shardrpc   on a lane, for calls between shards
//	sim        from a seed, which is how the client's retries are tested
//
// A call is one request, and a try is one copy of it on its way to one node. A driver calls Start, reports
// the end of each try with Answered or Lost, and calls Tick once Next has come. It makes one such call at a time.
//
// The router promises that every call ends once, at the first Tick after its deadline at the latest; that the work
// of finding a leader does not grow with the calls that wait for it; and that a write ends with "nothing
// was written" only if none of its tries can take effect. Any other request must be safe to receive many times.
//
//	call.go     what one call does next
//	answer.go   what the end of a try means, writes in doubt included
//	search.go   the leader cache, and the calls that wait for a leader
//	budget.go   how many probes a client may send, and to whom
//	relocate.go calls whose shard has been split, merged or dropped
//	forward.go  tries that go by way of another node
package router

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
)

// Never is later than any time.
const Never = time.Duration(math.MaxInt64)

// Health is a driver's judgement of a node. It steers calls, and never decides whether an answer is right.
type Health int

const (
	// Up is a node that is known to answer.
	Up Health = iota
	// Unwatched is a node of which nothing is known.
	Unwatched
	// Suspect is a node that has fallen silent. It still gets its calls, but other replicas are asked too.
	Suspect
	// Down is a node that cannot be reached. It gets only probes.
	Down
)

// Cluster is what a driver knows of the cluster. No method may call the router.
type Cluster interface {
	View() *topology.View
	Health(node api.NodeID) Health
	// Via returns a node that is known to reach one which the driver does not, or 0.
	Via(node api.NodeID) api.NodeID
	// RefreshView says that the view may be behind the catalog. It must not wait.
	RefreshView()
}

// Policy holds all that differs between drivers.
type Policy struct {
	// Lossy says that a try or its answer may be lost without notice, so that tries must be repeated.
	Lossy bool
	// Persistent retries the refusals that may pass: unavailable, a shard that is gone, and an
	// overloaded follower. Without it they are left to the caller.
	Persistent bool
	// A call that has waited for SlowAfter makes the router probe the other replicas, once in SlowProbeInterval.
	SlowAfter, SlowProbeInterval time.Duration
	// A slow call that its leader answers after all adds SlowStep to SlowAfter for a while, up to MaxSlowExtra.
	SlowStep, MaxSlowExtra time.Duration
	// OutageProbeInterval is the pause, in a large cluster, between the probes of a shard that has had no leader for longer than
	// a failover takes.
	OutageProbeInterval time.Duration
	// ProbeLive probes for a slow call even if the leader's node is Up, since it may be cut off from its followers.
	ProbeLive bool
	// Budgeted has the calls earn their probes. It is for drivers of which there may be any number.
	Budgeted bool
	// Bypass reaches a leader that does not answer by way of a replica that names it. Nodes have detours instead.
	Bypass bool
	// AnyNode reaches a shard none of whose replicas answers by way of some other node. A gateway has its own node for that.
	AnyNode bool
}

// ClientPolicy is for an application's requests, over connections that report what they lose.
var ClientPolicy = Policy{
	Persistent: true, ProbeLive: true, Budgeted: true, Bypass: true, AnyNode: true,
	SlowAfter: 150 * time.Millisecond, SlowProbeInterval: 150 * time.Millisecond,
	SlowStep: 25 * time.Millisecond, MaxSlowExtra: 350 * time.Millisecond,
}

// Router holds a driver's open calls. The driver bounds how many there are.
type Router struct {
	policy  Policy
	cluster Cluster
	rand    *rand.Rand
	// now is the time of the event that is being handled.
	now time.Duration

	// slowAfter is when a call that begins now will count as slow.
	slowAfter *Patience

	open dueCalls
	// ended holds the calls whose drivers have yet to be told.
	ended []*Call
	leaderCache
	forwarding
	budget
}

// New makes a router that knows no leader yet.
func New(policy Policy, cluster Cluster, rng *rand.Rand) *Router {
	r := &Router{policy: policy, cluster: cluster, rand: rng}
	r.routes, r.nextProbe = map[api.ShardID]*route{}, Never
	r.slowAfter = &Patience{Least: policy.SlowAfter, PerAlarm: policy.SlowStep, MaxExtra: policy.MaxSlowExtra}
	r.bypasses = map[api.NodeID]bypass{}
	r.avoidedUntil, r.silentSince = map[api.NodeID]time.Duration{}, map[api.NodeID]time.Duration{}
	return r
}

// Start begins a call. The router keeps it until it calls Done.
func (r *Router) Start(c *Call, now time.Duration) {
	r.now = now
	c.progress = progress{route: r.routeOf(c.Shard), inDoubt: c.Retry, slowAt: now + c.Dwell + r.slowAfter.At(now), waitingAt: -1, dueAt: Never}
	c.began, c.probedAt = now, now
	r.earn()
	c.deadline, c.lastSend = now+c.Timeout, now+c.Timeout-c.Margin
	c.tries = c.space[:0]
	heap.Push(&r.open, c)
	r.passSilent(c)
	r.sendFirst(c)
	r.advance(c)
	r.report()
}

// Abort ends a call with an error, unless it has ended. A write that is in doubt ends as such instead.
func (r *Router) Abort(c *Call, err *api.Error) {
	if !c.ended {
		r.end(c, err)
	}
	r.report()
}

// HealthChanged must be called when a node becomes Suspect or Down. A Lossy driver also calls it when a node is Up again.
func (r *Router) HealthChanged(node api.NodeID, now time.Duration) {
	if r.now = now; r.policy.Budgeted {
		r.silentSince[node] = now
	}
	for _, c := range r.Calls() {
		sentThere := slices.ContainsFunc(c.tries, func(t Try) bool { return t.Hop() == node })
		if c.ended || !sentThere && c.route.leader != node {
			continue
		}
		if r.policy.Lossy {
			r.withdraw(c, func(t Try) bool { return t.Hop() == node })
		}
		r.advance(c)
	}
	r.report()
}

// Next returns when Tick is next needed, or Never. A driver that ticks later only delays retries and timeouts.
func (r *Router) Next() time.Duration {
	if len(r.open) == 0 {
		return Never
	}
	return min(r.open[0].dueAt, r.nextProbe)
}

// Tick does what is due.
func (r *Router) Tick(now time.Duration) {
	r.now = now
	for len(r.open) > 0 && r.open[0].dueAt <= now {
		r.advance(r.open[0])
	}
	r.probeAll()
	r.pruneRoutes()
	r.report()
}

// Calls returns a copy of the list of open calls.
func (r *Router) Calls() []*Call { return slices.Clone(r.open) }

// end takes a call out of the router. Every call ends here, so this is where a write is kept from being denied wrongly.
func (r *Router) end(c *Call, err *api.Error) {
	invariant.Check(!c.ended, "a call ends once")
	if err != nil && c.InDoubt() && !err.Logged && err.Code != api.Error_OUTCOME_UNKNOWN {
		err = err.InDoubt()
	}
	c.ended, c.result = true, err
	r.withdraw(c, func(Try) bool { return true })
	c.setParked(false)
	r.setWaiting(c, false)
	heap.Remove(&r.open, c.heapAt)
	r.ended = append(r.ended, c)
}

// report tells the driver of the calls that have ended. It comes last in every event, so that Done may start other calls.
func (r *Router) report() {
	for len(r.ended) > 0 {
		c := r.ended[0]
		if len(r.ended) == 1 {
			r.ended[0], r.ended = nil, r.ended[:0]
		} else {
			r.ended[0], r.ended = nil, r.ended[1:]
		}
		c.Request.Done(c.result)
	}
}

// backoff returns a pause of 5 to 25 ms, doubled some times.
func (r *Router) backoff(doublings int) time.Duration {
	const least, spread = 5 * time.Millisecond, 20 * time.Millisecond
	return (least + time.Duration(r.rand.Int64N(int64(spread)))) << doublings
}

// dueCalls is a heap of the open calls, by when each next needs attention. One that only waits is not looked at.
type dueCalls []*Call

func (h dueCalls) Len() int           { return len(h) }
func (h dueCalls) Less(i, j int) bool { return h[i].dueAt < h[j].dueAt }

func (h dueCalls) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapAt, h[j].heapAt = i, j
}

func (h *dueCalls) Push(x any) {
	c := x.(*Call)
	c.heapAt = len(*h)
	*h = append(*h, c)
}

func (h *dueCalls) Pop() any {
	last := len(*h) - 1
	c := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return c
}
