package shardrpc

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestALeaderOutOfReachIsCalledByWayOfItsFollower(t *testing.T) {
	const self = 9
	for name, leader := range map[string]liveness.Peer{"a stranger": {}, "a neighbour": {Watched: true, Down: true}} {
		t.Run(name, func(t *testing.T) {
			c := newCaller(t)
			c.peers[1] = leader
			c.refusedBy(2, 1)
			c.now = bypassAfter - 1
			c.refusedBy(2, 1)
			if c.forwarded != nil {
				t.Fatal("the follower may be about to miss its leader too")
			}
			c.asked, c.now = nil, bypassAfter
			c.refusedBy(2, 1)
			c.hasAsked(2)

			var follower Forwarder
			follower.Take(c, self, c.last)
			c.hasAsked(1)
			answer := &wire.Envelope{Call: c.id, Body: &wire.Envelope_Reply{Reply: &wire.Reply{}}}
			if way := WayBack(2, c.last, answer); way != 2 {
				t.Fatalf("the answer goes to node %d", way)
			}
			follower.Take(c, 1, answer)
			c.hasAsked(self)
			if c.Receive(2, c.last); len(c.replies) != 1 {
				t.Fatal("the call is not answered")
			}

			c.call()
			c.hasAsked(2, 1)
			c.peers[1] = liveness.Peer{}
			c.repliedBy(1, &wire.Reply{})
			c.call()
			c.hasAsked(1)
		})
	}
}

func TestAClientsTryIsForwardedOnceAndAnsweredOnce(t *testing.T) {
	c := newCaller(t)
	c.repliedBy(1, &wire.Reply{})
	c.view = c.view.Apply(&api.Delta{Since: 1, Version: 2, Nodes: []*api.Node{{Id: 3}}})
	forward := func(to api.NodeID, retry bool) {
		c.replies = nil
		write := &wire.Request_Write{Write: &api.WriteRequest{RequestId: []byte("id"), Retry: retry}}
		c.Forward(&parent{}, shard, &wire.Request{NextHop: to, Op: write}, time.Second, func(reply *wire.Reply) { c.replies = append(c.replies, reply) })
	}
	expect := func(code api.Error_Code, asked ...api.NodeID) {
		t.Helper()
		c.hasAsked(asked...)
		if len(c.replies) != 1 || c.replies[0].Error.GetCode() != code {
			t.Fatalf("got %v, want %v", c.replies, code)
		}
	}
	forward(3, false)
	expect(api.Error_INVALID)
	forward(4, true)
	expect(api.Error_UNAVAILABLE)
	forward(3, true)
	c.refusedBy(3, 1)
	c.refusedBy(3, 1)
	expect(api.Error_NOT_LEADER, 3)
	forward(3, true)
	c.tickAt(time.Second)
	c.tickAt(2 * time.Second)
	expect(api.Error_OUTCOME_UNKNOWN, 3)
}
