package shardrpc

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// proxyOfLeader is the second idlest of newLargeCaller's nodes, and so serves proxy group 1.
const proxyOfLeader = 5

// newLargeCaller has refreshed its shard once, directly.
func newLargeCaller(t *testing.T) *caller {
	c, more := newCaller(t), &api.Delta{Since: 1, Version: 2}
	c.repliedBy(1, &wire.Reply{})
	for id := range api.NodeID(6) {
		more.Nodes = append(more.Nodes, &api.Node{Id: id + 1, State: api.Node_ACTIVE})
	}
	c.view = c.view.Apply(more)
	c.refresh()
	c.hasAsked(1)
	c.repliedBy(1, &wire.Reply{})
	return c
}

func (c *caller) refresh() {
	c.Call(9, shard, &wire.Request{Op: &wire.Request_Fetch{Fetch: &wire.Fetch{Routine: true}}}, 2*resendAfter, func(*wire.Reply) {})
}

func TestARoutineFetchAndItsReplyGoThroughTheProxy(t *testing.T) {
	const self = 6
	c := newLargeCaller(t)
	c.refresh()
	c.hasAsked(proxyOfLeader)

	var proxy Forwarder
	proxy.Take(c, self, c.last)
	proxy.Flush(c)
	c.hasAsked(1)

	request := c.last
	answer := &wire.Envelope{Body: &wire.Envelope_Reply{Reply: &wire.Reply{}}}
	if to := WayBack(proxyOfLeader, request, answer); to != proxyOfLeader || answer.NextHop != self {
		t.Errorf("the reply goes to %d, for %d", to, answer.NextHop)
	}
	refusal := &wire.Envelope{Body: &wire.Envelope_Reply{Reply: &wire.Reply{Error: &api.Error{}}}}
	if to := WayBack(proxyOfLeader, request, refusal); to != self || refusal.NextHop != 0 {
		t.Errorf("the refusal goes to %d, for %d", to, refusal.NextHop)
	}
}

func TestWhatAProxyLosesIsSentDirectly(t *testing.T) {
	c := newLargeCaller(t)
	c.refresh()
	c.tickAt(slowAfter)
	c.hasAsked(proxyOfLeader)
	c.tickAt(batchedWithin)
	c.hasAsked(1)
}

func TestNoProxyIsUsedThatIsDownOrForALinkThatWouldClose(t *testing.T) {
	c := newLargeCaller(t)
	c.now = 2 * linkInterval
	c.refresh()
	c.hasAsked(1)
	c.peers[proxyOfLeader] = liveness.Peer{Watched: true, Down: true}
	c.refresh()
	c.hasAsked(1)
}
