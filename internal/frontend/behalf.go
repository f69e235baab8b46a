package frontend

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// cancelPatience outlasts the tick at which the host ends an abandoned call.
const cancelPatience = time.Second

// onBehalf is the host as an administrative call uses it. What it asks of shards takes
// the places of the account in its context, and is cancelled when that context ends.
type onBehalf struct {
	Host
	ctx context.Context
}

func (o onBehalf) Abandoned() bool { return o.ctx.Err() != nil }

func (o onBehalf) Call(shard api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	req.Account = uint64(quota.FromContext(o.ctx))
	o.CallFor(o, shard, req, timeout, done)
}

// ask waits for the host to let go of a request even if the caller has gone, so that its memory stays charged until then.
func (o onBehalf) ask(shard api.ShardID, req *wire.Request, timeout time.Duration) (*wire.Reply, error) {
	replies := make(chan *wire.Reply, 1)
	o.Call(shard, req, timeout, func(r *wire.Reply) { replies <- r })
	select {
	case reply := <-replies:
		if reply.Error == nil {
			return reply, nil
		} else if !o.Abandoned() {
			return nil, reply.Error
		}
	case <-o.ctx.Done():
		select {
		case <-replies:
		case <-time.After(cancelPatience):
		}
	}
	return nil, o.ctx.Err()
}
