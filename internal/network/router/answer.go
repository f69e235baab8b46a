package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A write is in doubt while any of its tries may have taken effect, or yet may: one that is still out, one
// whose connection broke, one that the shard could not decide, or one that the caller sent earlier. Two rules follow.
//
//   - Every further try is marked as a retry, which makes the shard log even a refusal (send, in call.go).
//   - Only a logged result ends it. Any other refusal speaks of its own try alone, and is told as "outcome unknown" (settles, and Router.end).
//
// Doubt can also pass, when every try has been refused. The write is then a first try again, unless a refusal has already had to be
// passed over. On a slow network the next would meet another probe, so it asks for a logged result at once.

const (
	// freeRedirects is how many hints a call follows at once. More mean that replicas name each other, as in a handover.
	freeRedirects = 3
	// maxRefusals bounds the retries of a write in doubt that is refused, but not for good.
	maxRefusals = 3
	// They go on for so long after the first probes, if the doubt would pass with the answers to those.
	awaitProbesFor = time.Second
	// After so many pauses of a call, or probes of a shard, the view is suspected of being behind.
	failuresToRefresh = 4
)

// Answer is a replica's answer to a try.
type Answer struct {
	// Node has the replica, and Via, unless 0, forwarded the answer.
	Node, Via api.NodeID
	Err       *api.Error
	// Follower says that it may have come from a replica that does not lead.
	Follower bool
	// Leader, unless 0, is the node that such a replica has named. A leader that is overloaded names itself.
	Leader api.NodeID
}

// Answered takes an answer. Only a Lossy driver may pass one twice, or one to a try that was withdrawn.
func (r *Router) Answered(c *Call, a Answer, now time.Duration) {
	r.now = now
	r.heard(a.Node, a.Via, a.Err.GetCode())
	rt, try := c.route, c.take(a.Node, a.Via)
	switch code := a.Err.GetCode(); {
	case code == api.Error_NOT_LEADER, code == api.Error_SHARD_GONE && r.policy.Persistent:
		r.redirected(c, try, a)
	case code == api.Error_SHARD_GONE:
		r.end(c, a.Err)
	case code == api.Error_UNAVAILABLE && a.Via != 0 && r.policy.Persistent:
		// The node in the middle says this of a leader that has left the cluster. It shows no leader, so the others are asked.
		r.pause(c, a.Err, false)
		c.setParked(c.parked || a.Node == rt.leader)
	default:
		if a.Leader != 0 && a.Node == rt.leader {
			rt.leader = a.Leader
		}
		anyReplicaSaysSo := code == api.Error_UNAVAILABLE || code == api.Error_OUTCOME_UNKNOWN || code == api.Error_OVERLOADED
		fromLeader := a.Node == rt.leader || a.Node == a.Leader || !a.Follower && a.Leader == 0 && !anyReplicaSaysSo
		if try.toLeader && a.Err == nil && try.sentAt < c.slowAt && now >= c.slowAt && c.redirects == 0 {
			r.slowAfter.FalseAlarm(now)
		}
		if r.settles(c, a.Err, fromLeader) {
			r.end(c, a.Err)
		} else if a.Err != nil && !a.Err.Logged {
			r.pause(c, a.Err, fromLeader)
		}
		if fromLeader {
			r.confirmLeader(rt, a.Node)
		} else if a.Err == nil {
			r.servedByAnother(rt, a)
		}
	}
	r.advance(c)
	r.report()
}

// servedByAnother learns from a replica that has served a call in the place of a leader which is missing. It may be the new
// leader itself. If all of a shard's calls are such as a follower can serve, then no other answer ever shows who leads.
func (r *Router) servedByAnother(rt *route, a Answer) {
	switch {
	case rt.leader == 0:
		rt.leader = cmp.Or(a.Leader, a.Node)
	case a.Leader != 0 && r.reach(rt.leader) >= Suspect && r.reach(a.Leader) < Suspect:
		rt.leader = a.Leader
	default:
		return
	}
	r.followHint(rt)
}

// Lost says that a try's connection has failed, and whether the try may have been received before that.
func (r *Router) Lost(c *Call, t Try, cause *api.Error, received bool, now time.Duration) {
	r.now = now
	c.take(t.Node, t.Via)
	c.inDoubt = c.inDoubt || received
	if cause.Code != api.Error_UNAVAILABLE {
		r.end(c, cause)
	} else {
		r.lost(c, cause, t.Node == c.route.leader && t.Via == r.via(t.Node))
	}
	r.advance(c)
	r.report()
}

// Repeat says that the answer to a try has had to be thrown away, through no fault of its node.
func (r *Router) Repeat(c *Call, t Try, now time.Duration) {
	r.now = now
	c.take(t.Node, t.Via)
	r.advance(c)
	r.report()
}

// lost handles a try that will get no answer. If that was its way to the leader, the call waits for news.
func (r *Router) lost(c *Call, cause *api.Error, wayToLeader bool) {
	if cause.Code != api.Error_UNAVAILABLE {
		r.end(c, cause)
		return
	}
	if cause.Message != "" {
		c.setback = cause
	}
	if wayToLeader {
		c.setParked(true)
	}
}

// take removes a try from those that are out. It returns the zero Try if there is none.
func (c *Call) take(node, via api.NodeID) (t Try) {
	if i := c.find(node, via); i >= 0 {
		t = c.tries[i]
		c.tries = slices.Delete(c.tries, i, i+1)
	}
	return t
}

// settles reports whether an answer other than a redirect ends the call.
func (r *Router) settles(c *Call, err *api.Error, fromLeader bool) bool {
	switch {
	case err == nil || err.Logged:
		return true
	case err.Code == api.Error_OUTCOME_UNKNOWN:
		c.inDoubt = true
		return false
	case err.Code == api.Error_UNAVAILABLE, err.Code == api.Error_OVERLOADED && !fromLeader:
		return !r.policy.Persistent
	case c.InDoubt():
		c.refusals++
		return c.refusals > maxRefusals && (c.inDoubt || r.now >= c.slowAt+awaitProbesFor)
	case err.Code == api.Error_INDEX_NOT_READY:
		r.cluster.RefreshView() // The index may have been built anew.
	}
	return true
}

// pause follows a refusal that may pass. It keeps the call from the leader for a time that grows to at most 200 ms.
func (r *Router) pause(c *Call, refusal *api.Error, fromLeader bool) {
	const pausesPerDoubling, maxDoublings = 4, 3
	if c.Write || refusal.Code != api.Error_OUTCOME_UNKNOWN {
		c.setback = refusal
	}
	if fromLeader {
		c.pausedUntil = r.now + time.Duration(refusal.RetryAfterMs)*time.Millisecond + r.backoff(min(c.pauses/pausesPerDoubling, maxDoublings))
	}
	c.pauses++
	if c.pauses%failuresToRefresh == 0 {
		r.cluster.RefreshView()
	}
}

// redirected learns from a node that does not lead the shard.
func (r *Router) redirected(c *Call, try Try, a Answer) {
	rt, hint := c.route, a.Err.Leader
	c.setback = cmp.Or(c.setback, a.Err)
	members := r.cluster.View().Shard(c.Shard).GetMembers()
	if a.Err.Code == api.Error_SHARD_GONE || hint != 0 && !slices.ContainsFunc(members, func(m *api.Member) bool { return m.Node == hint }) {
		r.cluster.RefreshView()
	}
	if try.toLeader {
		c.redirects++
		c.setParked(c.parked || c.redirects > freeRedirects)
	}
	if a.Node == rt.leader {
		rt.leader = 0
	}
	if hint == 0 || hint == a.Node {
		return
	}
	// A follower that is slow to notice a failover must not talk us back to the lost node.
	cacheFails := rt.leader == 0 || r.cluster.Health(rt.leader) >= Suspect
	news := hint != rt.leader && (cacheFails || r.reach(hint) < Suspect)
	if news {
		rt.leader = hint
	}
	if r.policy.Bypass && hint == rt.leader && a.Via == 0 {
		news = r.considerBypass(c, a.Node) || news
	}
	if news {
		r.followHint(rt)
	}
}
