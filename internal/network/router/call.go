package router

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
)

const (
	// MaxTries bounds the tries that a call has out at once: one at each of five replicas, and one forwarded.
	MaxTries = 6
	// resendAfter is when a try that may have been lost without notice is sent to the leader again. A live node that has not
	// answered the copy either is more likely slow than lossy, so the pause then doubles, up to so many times.
	resendAfter, maxResendDoublings = 700 * time.Millisecond, 2
)

// Request is the driver's side of a call. Only Done may call the router.
type Request interface {
	// Send sends a try without waiting, and may return a number for Try.ID. An error says that
	// nothing was sent. Unless that is UNAVAILABLE, it ends the call if the try was for the leader.
	Send(Try) (id uint64, err *api.Error)
	// Withdraw says that a try's answer is no longer awaited. The try may take effect all the same.
	Withdraw(Try)
	// Done ends the call. Without an error, its answer is the one that was just given to Answered.
	Done(err *api.Error)
}

// Call is one request on its way to a shard. The driver fills in the exported fields, and owns the memory.
type Call struct {
	Request Request
	Shard   api.ShardID
	// Timeout bounds the call. Shards are told to give up sooner by Margin, so that their reasons arrive in time.
	Timeout, Margin time.Duration

	// Dwell is how long the shard holds the request on purpose, which is no sign of trouble.
	Dwell time.Duration
	// Crossing is how long a try may take to arrive, behind the others that its caller is sending.
	Crossing time.Duration
	// Bytes is the size of a try, if that is known. Request.Send may set it.
	Bytes int
	// Write marks a client's write, which takes effect once under its request id.
	Write bool
	// Retry says that the caller may have sent the write before.
	Retry bool

	// Hedge says that a follower may be of use, so one is asked as soon as the leader is suspect.
	Hedge bool
	// First, unless 0, is a replica to ask first. The leader is asked once that has refused, or is suspect or slow.
	First api.NodeID
	// Optional says that another shard can take the call. It then ends with ErrShardOut once it is slow and its shard is out.
	Optional bool

	progress
}

// progress is the router's part of a call.
type progress struct {
	route *route
	tries []Try
	// Nothing is sent to the leader before pausedUntil, nor to anyone after lastSend.
	slowAt, pausedUntil, lastSend, deadline time.Duration
	// probedAt is when it began, or last served as a probe.
	began, probedAt time.Duration
	// dueAt is the earliest of the times, the tries' included, that have yet to come.
	dueAt time.Duration
	// heapAt and waitingAt are its places in Router.open and in route.waiting, or -1.
	heapAt, waitingAt int

	// parked keeps the call from the leader until its route has news.
	parked, hedged, probed, ended bool
	// inDoubt says that a try which is no longer out may have been received.
	inDoubt bool
	// redirects counts the supposed leaders that have refused it, and pauses and refusals the answers that did not end it.
	redirects, pauses, refusals int
	// resends counts the tries that a live leader has left unanswered.
	resends int
	// setback is the latest reason why there is no answer yet.
	setback, result *api.Error
	space           [MaxTries]Try
}

// Try is one copy of a request.
type Try struct {
	// Node has the replica that is to serve it. Via, unless 0, is the node that forwards it there.
	Node, Via api.NodeID
	// Retry must be set in a write. It has the shard log even a refusal, which then holds for every try.
	Retry bool
	// toLeader is set unless the try is a hedge, a probe of a follower, or for Call.First.
	toLeader bool
	// Timeout is how long the shard may take.
	Timeout time.Duration
	// ID is what Request.Send returned.
	ID uint64
	// resendAt is Never unless the try may be lost without notice.
	sentAt, resendAt time.Duration
}

// Hop returns the node that the try is sent to.
func (t Try) Hop() api.NodeID { return cmp.Or(t.Via, t.Node) }

// ToLeader reports whether the try is for the supposed leader.
func (t Try) ToLeader() bool { return t.toLeader }

// Tries returns the tries that are out. It is valid until the router is next called.
func (c *Call) Tries() []Try { return c.tries }

// InDoubt reports whether the call is a write of which some try may have taken effect, or yet may.
func (c *Call) InDoubt() bool { return c.Write && (c.inDoubt || len(c.tries) > 0) }

// Stranded reports whether the call waits for a shard that has had no leader for longer than a failover takes.
func (c *Call) Stranded() bool { return !c.ended && c.parked && c.route.probes >= probesPerDoubling }

// find returns the place of the try that is out by some way, or -1.
func (c *Call) find(node, via api.NodeID) int {
	for i := range c.tries {
		if t := &c.tries[i]; t.Node == node && t.Via == via {
			return i
		}
	}
	return -1
}

// advance sends what a call should send now, and settles what it waits for. Every event that concerns a call ends here.
func (r *Router) advance(c *Call) {
	if c.ended {
		return
	}
	r.withdraw(c, func(t Try) bool {
		if r.now >= t.resendAt && t.toLeader && t.Via == 0 && r.cluster.Health(t.Node) == Up {
			c.resends++
		}
		return r.now >= t.resendAt
	})
	if r.now >= c.deadline || len(c.tries) == 0 && r.now >= c.lastSend {
		r.end(c, c.TimedOut())
		return
	}
	if c.Optional && r.now >= c.slowAt && r.isOutFor(c) {
		r.end(c, ErrShardOut)
		return
	}
	leader, awaitsFirst := r.reach(c.route.leader), r.awaitsFirst(c)
	ready := !c.parked && !awaitsFirst && r.now >= c.pausedUntil && r.now < c.lastSend
	if ready && leader != Down {
		if err := r.sendToLeader(c); err != nil {
			r.lost(c, err, true)
			r.advance(c)
			return
		}
	}
	if leader >= Suspect && c.Hedge && !c.hedged && !awaitsFirst {
		c.hedged = true
		r.sendToFollowers(c, 1)
	}
	// A call that has a follower to itself needs no search, until that refuses it or is slow.
	needsLeader := leader >= Suspect && (r.now >= c.slowAt || !r.hasOwnFollower(c))
	if needsLeader && ready && leader == Down {
		c.setParked(true)
	}
	r.setWaiting(c, needsLeader || c.parked || r.now >= c.slowAt)
	r.schedule(c)
	if c.waitingAt >= 0 {
		r.search(c.route)
	}
}

// ErrShardOut ends a call that is Optional.
var ErrShardOut = api.Errorf(api.Error_UNAVAILABLE, "no replica of the shard serves; try again")

// isOutFor reports whether a call has lost its leader, and no replica in reach has it. A shard that is merely slow is not out.
func (r *Router) isOutFor(c *Call) bool {
	inReach := func(t Try) bool { return r.cluster.Health(t.Node) < Suspect }
	return (c.parked || r.reach(c.route.leader) >= Suspect) && !slices.ContainsFunc(c.tries, inReach)
}

// sendFirst sends the first try elsewhere than straight to the leader, if the call asks for that and it can be done.
func (r *Router) sendFirst(c *Call) {
	if c.First != 0 && c.First != c.route.leader && r.cluster.Health(c.First) < Suspect {
		_ = r.send(c, Try{Node: c.First})
	}
}

func (r *Router) awaitsFirst(c *Call) bool {
	return c.First != 0 && r.now < c.slowAt && c.find(c.First, 0) >= 0 && r.cluster.Health(c.First) < Suspect
}

func (r *Router) hasOwnFollower(c *Call) bool {
	well := func(t Try) bool { return !t.toLeader && r.cluster.Health(t.Node) < Suspect }
	return (c.Hedge || c.First != 0) && slices.ContainsFunc(c.tries, well)
}

// sendToLeader sees to it that the leader has a try. While the leader is bypassed a second one goes
// directly, since an answer to that is what shows that the link has healed.
func (r *Router) sendToLeader(c *Call) *api.Error {
	leader := c.route.leader
	via := r.via(leader)
	if c.find(leader, via) >= 0 {
		return nil
	}
	err := r.send(c, Try{Node: leader, Via: via, toLeader: true})
	if via != 0 && c.find(leader, 0) < 0 {
		_ = r.send(c, Try{Node: leader, toLeader: true})
	}
	return err
}

// sendToFollowers sends a try to at most n of the other replicas that have none. Suspect
// ones get it only if there is no other, or they could never clear themselves.
func (r *Router) sendToFollowers(c *Call, n int) {
	members := r.cluster.View().Shard(c.Shard).GetMembers()
	after := slices.IndexFunc(members, func(m *api.Member) bool { return m.Node == c.route.leader })
	for _, suspects := range [...]bool{false, true} {
		sent, spared := 0, false
		for i := 0; i < len(members) && sent < n; i++ {
			node := members[(after+1+i)%len(members)].Node
			via := r.cluster.Via(node)
			if node == c.route.leader || c.find(node, via) >= 0 || (via == 0 && r.cluster.Health(node) >= Suspect) != suspects {
				continue
			}
			if r.avoids(node, members) {
				spared = true
				continue
			}
			if r.send(c, Try{Node: node, Via: via}) == nil {
				sent++
			}
		}
		if sent > 0 || spared { // A copy at a silent node would only put a write in doubt.
			return
		}
	}
}

// errNoMoreTries keeps a call waiting for the tries that it has.
var errNoMoreTries = &api.Error{Code: api.Error_UNAVAILABLE}

func (r *Router) send(c *Call, t Try) *api.Error {
	if len(c.tries) == MaxTries || r.now >= c.lastSend {
		return errNoMoreTries
	}
	t.Retry = c.Write && (c.InDoubt() || c.refusals > 0 || t.Via != 0)
	t.Timeout, t.sentAt = c.lastSend-r.now, r.now
	switch {
	case !r.policy.Lossy && t.Via == 0:
		t.resendAt = Never
	case t.toLeader:
		t.resendAt = r.now + c.Dwell + resendAfter<<min(c.resends, maxResendDoublings)
	default:
		t.resendAt = r.now + r.policy.SlowAfter
	}
	id, err := c.Request.Send(t)
	if err != nil {
		return err
	}
	t.ID = id
	c.tries = append(c.tries, t)
	if t.Via != 0 {
		// The links between nodes may deliver it twice, so even its refusal speaks of one copy only.
		c.inDoubt = true
	}
	return nil
}

// ResendBy has the direct try at a node sent again, unless it has ended by then.
func (r *Router) ResendBy(c *Call, node api.NodeID, at time.Duration) {
	if i := c.find(node, 0); i >= 0 && at < c.tries[i].resendAt {
		c.tries[i].resendAt = at
		c.dueAt = min(c.dueAt, at)
		heap.Fix(&r.open, c.heapAt)
	}
}

// withdraw gives up some of a call's tries.
func (r *Router) withdraw(c *Call, chosen func(Try) bool) {
	for i := len(c.tries) - 1; i >= 0; i-- {
		if t := c.tries[i]; chosen(t) {
			c.tries = slices.Delete(c.tries, i, i+1)
			c.inDoubt = true
			c.Request.Withdraw(t)
		}
	}
}

// schedule works out when a call next needs attention.
func (r *Router) schedule(c *Call) {
	c.dueAt = c.deadline
	for _, at := range [...]time.Duration{c.slowAt, c.pausedUntil, c.lastSend} {
		if at > r.now {
			c.dueAt = min(c.dueAt, at)
		}
	}
	for i := range c.tries {
		c.dueAt = min(c.dueAt, c.tries[i].resendAt)
	}
	if invariant.On { // The call would only be looked at again at once, which is no reason to stop an application.
		invariant.Check(c.dueAt > r.now, "a call that has been advanced has nothing due")
	}
	heap.Fix(&r.open, c.heapAt)
}

// TimedOut returns the best reason why the call has no answer.
func (c *Call) TimedOut() *api.Error {
	switch {
	case c.setback == nil:
		return api.Errorf(api.Error_UNAVAILABLE, "shard %d did not answer in time; try again", c.Shard)
	case c.setback.Code == api.Error_NOT_LEADER, c.setback.Code == api.Error_SHARD_GONE:
		return api.Errorf(api.Error_UNAVAILABLE, "shard %d has no leader that can be reached; `ledgerline status` says why", c.Shard)
	}
	return c.setback
}
