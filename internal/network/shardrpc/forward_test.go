package shardrpc

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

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

func TestAForwardedTryBringsBackTheReasonThatItsShardGivesAtTheDeadline(t *testing.T) {
	c := newCaller(t)
	c.repliedBy(1, &wire.Reply{})
	c.view = c.view.Apply(&api.Delta{Since: 1, Version: 2, Nodes: []*api.Node{{Id: 3}}})
	var got *wire.Reply
	query := &wire.Request_Query{Query: &api.QueryRequest{}}
	c.Forward(&parent{}, shard, &wire.Request{NextHop: 3, Op: query}, time.Second, func(reply *wire.Reply) { got = reply })
	c.tickAt(time.Second + 10*time.Millisecond)
	c.repliedBy(3, &wire.Reply{Error: api.Errorf(api.Error_NOT_CURRENT, "behind")})
	if got.GetError().GetCode() != api.Error_NOT_CURRENT {
		t.Fatalf("the client gets %v", got)
	}
}
