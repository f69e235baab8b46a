package shardrpc

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// This is the node in the middle of a forwarded try; router/forward.go says when there is one. It passes
// the try on once, to the next hop that the sender names, and the answer back. It never retries or looks for a leader.

const (
	// A larger reply to a batched request has changes in it, which should not wait.
	maxBatchedReplyBytes = 128
	maxHeld              = 1 << 14
)

// withNextHop returns a copy of an envelope that its receiver is to pass on.
func withNextHop(e *wire.Envelope, to api.NodeID, batch bool) *wire.Envelope {
	return &wire.Envelope{ToShard: e.ToShard, FromShard: e.FromShard, Call: e.Call, Body: e.Body, NextHop: to, Batch: batch}
}

// WayBack addresses the answer to a request that came from a node, and returns where to send it.
func WayBack(from api.NodeID, request, answer *wire.Envelope) api.NodeID {
	if request.Origin == 0 {
		return from
	}
	if reply := answer.GetReply(); request.Batch && (reply.Error != nil || reply.SizeVT() > maxBatchedReplyBytes) {
		return request.Origin
	}
	answer.NextHop, answer.Batch = request.Origin, request.Batch
	return from
}

// Forwarder passes on other nodes' envelopes. The zero Forwarder is ready.
type Forwarder struct{ held []*wire.Envelope }

// Take takes an envelope that is for another node. It goes on at once, unless it may be batched. If too many are held, it is lost.
func (f *Forwarder) Take(node Node, from api.NodeID, e *wire.Envelope) {
	next := withNextHop(e, e.NextHop, e.Batch)
	next.Origin = from
	if !e.Batch {
		passOn(node, next)
	} else if len(f.held) < maxHeld {
		f.held = append(f.held, next)
	}
}

// Flush sends all that is held.
func (f *Forwarder) Flush(node Node) {
	for _, e := range f.held {
		passOn(node, e)
	}
	clear(f.held)
	f.held = f.held[:0]
}

func passOn(node Node, e *wire.Envelope) {
	to := e.NextHop
	e.NextHop = 0
	node.Send(to, e)
}

// Forward passes on a client's try, which has no envelope yet, and so no origin but this lane.
func (r *Caller) Forward(parent Parent, shard api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	write := req.GetWrite()
	switch {
	case write != nil && (!write.Retry || len(write.RequestId) == 0):
		done(&wire.Reply{Error: api.Errorf(api.Error_INVALID, "a forwarded write may arrive twice, so it must have a request id and be marked as a retry")})
	case r.node.View().Node(req.NextHop) == nil:
		done(&wire.Reply{Error: api.Errorf(api.Error_UNAVAILABLE, "this node knows of no node %d to forward to", req.NextHop)})
	default:
		next := &wire.Request{CatalogVersion: req.CatalogVersion, Account: req.Account, AnyReplica: req.AnyReplica, Op: req.Op}
		c := r.newCall(parent, shard, shard, next, timeout, done)
		c.forwardedUntil = r.lane.Now() + max(timeout, time.Millisecond)
		r.node.Send(req.NextHop, c.envelope)
	}
}
