package router

import (
	"slices"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// A read at another shard takes four hops if its leader confirms itself: to the
// leader, to a follower, back, and home. Instead the caller asks the followers
// for their terms while it asks the leader for the record, which takes two.
//
// The leader answers unconfirmed, and says in which term and among which
// voters. The answer stands once a majority of those, asked after the call
// began, has known no later term. That is ReadIndex's own condition: no other
// leader can have committed anything by then.

// attestation is a call's progress with that.
type attestation struct {
	answers []*wire.Confirm
	tenure  *wire.Tenure
	reply   *wire.Reply
}

// attest asks a shard's followers for their terms, if they are neighbours. In a
// large cluster they seldom are, and a link to each would cost more than it saves.
func (r *Router) attest(c *call, leader uint32) {
	shard := c.envelope.ToShard
	members, alive := r.node.View().Shard(shard).GetMembers(), 0
	for _, m := range members {
		if peer := r.node.Peer(m.Node); peer.Watched && !peer.Down && !m.Leaving {
			alive++
		}
	}
	if alive < len(members) {
		return
	}
	c.attestation, c.envelope.Attested = &attestation{}, true
	for _, m := range members {
		if m.Node != leader {
			ask := &wire.Envelope_Confirm{Confirm: &wire.Confirm{To: m.Replica}}
			r.node.Send(m.Node, &wire.Envelope{ToShard: shard, FromShard: c.envelope.FromShard, Call: c.envelope.Call, Body: ask})
		}
	}
}

// attested takes a follower's answer.
func (r *Router) attested(c *call, answer *wire.Confirm) {
	if c.attestation != nil {
		c.attestation.answers = append(c.attestation.answers, answer)
		r.weigh(c)
	}
}

// unconfirmed takes a leader's unconfirmed reply.
func (r *Router) unconfirmed(c *call, from uint32, tenure *wire.Tenure, reply *wire.Reply) {
	if c.attestation != nil && from == c.target {
		c.attestation.tenure, c.attestation.reply = tenure, reply
		r.weigh(c)
	}
}

func (r *Router) weigh(c *call) {
	a := c.attestation
	if a.tenure == nil {
		return
	}
	agreeing := 1 // the leader
	for _, follower := range a.tenure.Followers {
		agrees := func(m *wire.Confirm) bool {
			return m.From == follower && m.Current <= a.tenure.Term && m.VectorHash == a.tenure.VectorHash
		}
		if slices.ContainsFunc(a.answers, agrees) {
			agreeing++
		}
	}
	if agreeing > (len(a.tenure.Followers)+1)/2 {
		r.finish(c, a.reply)
	}
}

// stopAttesting leaves it to whichever leader is asked next to confirm itself.
func (c *call) stopAttesting() {
	if e := c.envelope; c.attestation != nil {
		c.attestation, c.envelope = nil, &wire.Envelope{ToShard: e.ToShard, FromShard: e.FromShard, Call: e.Call, Body: e.Body}
	}
}
