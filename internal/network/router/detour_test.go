package router

import (
	"testing"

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
			c.hasAsked() // The follower may be about to miss its leader too.
			c.now = detourAfter
			c.refusedBy(2, 1)
			c.hasAsked(1, 2)

			var follower Proxy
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
			c.hasAsked(1, 2)
			c.peers[1] = liveness.Peer{}
			c.repliedBy(1, &wire.Reply{})
			c.call()
			c.hasAsked(1)
		})
	}
}
