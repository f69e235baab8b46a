package shardrpc

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/router"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A read at another shard takes four hops if its leader confirms itself: to the
// leader, to a follower, back, and home. Instead the caller asks the followers
// for their terms while it asks the leader for the record, which takes two.
//
// The leader answers unconfirmed, and says in which term and among which
// voters. The answer stands once a majority of those, asked after the call
// began, has known no later term. That is ReadIndex's own condition: no other
// leader can have committed anything by then. The question names the leader, since a
// follower does not vouch for one that may have been rolled back (package rollback).

// A leader whose leadership is not borne out in this time is asked again, to make the round itself.
const checkWithin = 25 * time.Millisecond

// check is a call's progress with that.
type check struct {
	leader     api.NodeID
	dueAt      time.Duration
	answers    []*wire.ReadIndex
	leadership *wire.Leadership
	reply      *wire.Reply
}

// askFollowers asks a shard's followers for their terms, if they are neighbours. In a
// large cluster they seldom are, and a link to each would cost more than it saves.
func (c *call) askFollowers(leader api.NodeID) {
	r, shard := c.caller, c.envelope.ToShard
	members, alive := r.node.View().Shard(shard).GetMembers(), 0
	var leading api.ReplicaID
	for _, m := range members {
		if m.Node == leader {
			leading = m.Replica
		}
		if peer := r.node.Peer(m.Node); peer.Watched && !peer.Down && !m.Leaving {
			alive++
		}
	}
	if alive < len(members) || leading == 0 {
		return
	}
	c.check, c.envelope.CallerChecks = &check{leader: leader, dueAt: r.lane.Now() + checkWithin}, true
	for _, m := range members {
		if m.Node != leader {
			ask := &wire.Envelope_ReadIndex{ReadIndex: &wire.ReadIndex{From: leading, To: m.Replica}}
			r.node.Send(m.Node, &wire.Envelope{ToShard: shard, FromShard: c.envelope.FromShard, Call: c.envelope.Call, Body: ask})
		}
	}
}

// followerAnswered takes a follower's answer.
func (c *call) followerAnswered(answer *wire.ReadIndex) {
	if c.check != nil {
		c.check.answers = append(c.check.answers, answer)
		c.weigh()
	}
}

// leaderAnswered takes a leader's unconfirmed reply.
func (c *call) leaderAnswered(from api.NodeID, leadership *wire.Leadership, reply *wire.Reply) {
	if c.check != nil && from == c.check.leader {
		c.check.leadership, c.check.reply = leadership, reply
		c.weigh()
	}
}

func (c *call) weigh() {
	a := c.check
	if a.leadership == nil {
		return
	}
	agreeing := 1 // the leader
	for _, follower := range a.leadership.Followers {
		agrees := func(m *wire.ReadIndex) bool {
			return m.From == follower && m.Current <= a.leadership.Term && m.VectorHash == a.leadership.VectorHash
		}
		if slices.ContainsFunc(a.answers, agrees) {
			agreeing++
		}
	}
	if agreeing > (len(a.leadership.Followers)+1)/2 {
		c.answered(router.Answer{Node: a.leader}, a.reply)
	} else {
		c.caller.router.ResendBy(&c.Call, a.leader, a.dueAt)
	}
}

// envelopeFor returns what a try sends. The check goes on beside probes, and beside copies to a leader that has yet
// to answer, or its answer would be wasted. Any other leader must confirm itself, and so must that one if it is asked again.
func (c *call) envelopeFor(t router.Try) *wire.Envelope {
	e, check := c.envelope, c.check
	if !e.CallerChecks || check != nil && t.Node == check.leader && check.leadership == nil {
		return e
	}
	if check != nil && (t.Node == check.leader || t.ToLeader()) {
		c.check = nil
	}
	return &wire.Envelope{ToShard: e.ToShard, FromShard: e.FromShard, Call: e.Call, Body: e.Body}
}
