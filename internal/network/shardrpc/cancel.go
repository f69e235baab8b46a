package shardrpc

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A call that is made for a client's request ends with it: at the next tick here, and at the one after
// that at the shard that was called. A cancel that is lost leaves that shard's work to its deadline.

// Parent is the request that a call is made for.
type Parent interface{ Abandoned() bool }

// tickForClients cancels the calls that nobody waits for, and expires the forwarded tries, which the router never sees.
func (r *Caller) tickForClients() {
	for _, id := range r.forClients { // Calls that this loop opens are not part of it.
		switch c := r.open[id]; {
		case c == nil:
		case c.parent.Abandoned():
			r.sendCancel(c.envelope)
			c.giveUp(api.Errorf(api.Error_UNAVAILABLE, "the request was cancelled"))
		case c.forwardedUntil != 0 && r.lane.Now() >= c.forwardedUntil:
			c.giveUp(api.Errorf(api.Error_UNAVAILABLE, "shard %d did not answer the node that forwarded the request", c.envelope.ToShard))
		}
	}
	r.forClients = slices.DeleteFunc(r.forClients, func(id uint64) bool { return r.open[id] == nil })
}

// sendCancel tells all of the shard's replicas, since any may hold a copy of the request.
func (r *Caller) sendCancel(request *wire.Envelope) {
	for _, m := range r.node.View().Shard(request.ToShard).GetMembers() {
		r.node.Send(m.Node, &wire.Envelope{
			ToShard: request.ToShard, FromShard: request.FromShard, Call: request.Call, Body: &wire.Envelope_Cancel{Cancel: true},
		})
	}
}

func (c *call) giveUp(err *api.Error) {
	if c.envelope.GetRequest().Writes() {
		err = err.InDoubt()
	}
	if c.forwardedUntil != 0 {
		c.finish(&wire.Reply{Error: err})
	} else {
		c.caller.router.Abort(&c.Call, err)
	}
}
