package shardrpc

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// This is the node in the middle of a forwarded try; router/forward.go says when there is one. It passes
// the try on once, to the next hop that the sender names, and the answer back. It never retries or looks for a leader.

// replyGrace is how long a forwarded try outlasts its timeout. The shard gives up at that timeout too, and its
// reason, such as an index that is behind a token, tells the client more than this node's would.
const replyGrace = 500 * time.Millisecond

// Forward passes on a client's try, which has no envelope yet, and so no origin but this lane.
func (r *Caller) Forward(parent Parent, shard api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	write := req.GetWrite()
	switch {
	case write != nil && (!write.Retry || len(write.RequestId) == 0), req.GetTransact() != nil && !req.GetTransact().Retry,
		req.GetBulkWrite() != nil && !req.GetBulkWrite().Retry:
		done(&wire.Reply{Error: api.Errorf(api.Error_INVALID, "a forwarded write may arrive twice, so it must have a request id and be marked as a retry")})
	case r.node.View().Node(req.NextHop) == nil:
		done(&wire.Reply{Error: api.Errorf(api.Error_UNAVAILABLE, "this node knows of no node %d to forward to", req.NextHop)})
	default:
		next := &wire.Request{CatalogVersion: req.CatalogVersion, Account: req.Account, Op: req.Op}
		c := r.newCall(parent, shard, shard, next, timeout, done)
		c.forwardedUntil = r.lane.Now() + timeout + replyGrace
		r.node.Send(req.NextHop, c.envelope)
	}
}
