package shardrpc

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

type parent struct{ gone bool }

func (p *parent) Abandoned() bool { return p.gone }

func TestACallEndsWithTheRequestThatItIsFor(t *testing.T) {
	write := &wire.Request_Write{Write: &api.WriteRequest{Retry: true, RequestId: []byte("r")}}
	for want, start := range map[api.Error_Code]func(*caller, Parent, func(*wire.Reply)){
		api.Error_UNAVAILABLE: func(c *caller, p Parent, done func(*wire.Reply)) {
			c.CallFor(p, 0, shard, &wire.Request{}, time.Minute, done)
		},
		api.Error_OUTCOME_UNKNOWN: func(c *caller, p Parent, done func(*wire.Reply)) {
			c.Forward(p, shard, &wire.Request{NextHop: 1, Op: write}, time.Minute, done)
		},
	} {
		c, p := newCaller(t), &parent{}
		c.view = c.view.Apply(&api.Delta{Since: 1, Version: 2, Nodes: []*api.Node{{Id: 1}}})
		c.repliedBy(1, &wire.Reply{})
		var replies []*wire.Reply
		start(c, p, func(reply *wire.Reply) { replies = append(replies, reply) })
		id := c.id
		c.tickAt(time.Millisecond)
		c.hasAsked(1)

		p.gone = true
		c.tickAt(2 * time.Millisecond)
		c.hasAsked(1, 2, 3)
		if !c.last.GetCancel() || c.last.Call != id {
			t.Errorf("it sent %v", c.last)
		}
		c.repliedBy(1, &wire.Reply{})
		c.tickAt(time.Second)
		c.hasAsked()
		if len(replies) != 1 || replies[0].Error.GetCode() != want {
			t.Errorf("got %v, want %s once", replies, want.Name())
		}
	}
}
