package frontend

import (
	"context"
	"errors"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// records serves api.Records. The unary calls go through the node's client, so
// that routing and retrying exist once.
type records struct {
	api.UnsafeRecordsServer
	*Server
}

func (r records) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	return forward(ctx, r.Server, api.Grant_WRITE, (*client.Client).Write, req)
}

func (r records) Get(ctx context.Context, req *api.GetRequest) (*api.GetReply, error) {
	return forward(ctx, r.Server, api.Grant_READ, (*client.Client).Get, req)
}

func (r records) Scan(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	return forward(ctx, r.Server, api.Grant_READ, (*client.Client).Scan, req)
}

func (r records) Query(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	return forward(ctx, r.Server, api.Grant_READ, (*client.Client).Query, req)
}

type message interface{ SizeVT() int }

// forward passes a call on. The context takes its account, and a hang-up, to the shard.
func forward[Request interface {
	message
	GetTable() string
}, Reply message](ctx context.Context, s *Server, right api.Grant_Right,
	call func(*client.Client, context.Context, Request) (Reply, error), req Request,
) (none Reply, _ error) {
	b, _, err := s.authorize(ctx, req.GetTable(), right)
	if err != nil {
		s.throttle.delay(ctx, refusalOf(req.SizeVT()))
		return none, err
	}
	o := outcome{size: req.SizeVT(), write: right == api.Grant_WRITE}
	if o.largeLookup() {
		// This cost is known beforehand, so a caller cannot get the work done and hang up on the wait.
		s.throttle.delay(ctx, refusalOf(o.size))
		o.size = 0
	}
	reply, err := call(b.Client, ctx, req)
	o.err, _ = errors.AsType[*api.Error](err)
	if query, ok := any(req).(*api.QueryRequest); ok {
		o.full, o.page = query.Full, any(reply).(*api.QueryReply)
	}
	cost := s.throttle.costOf(quota.FromContext(ctx), o)
	switch {
	case err != nil:
	case o.write:
		reservationOf(ctx).Overdraw(copies * reply.SizeVT())
	default:
		reply, err = reserveReply(ctx, reply)
	}
	s.throttle.delay(ctx, cost)
	return reply, err
}
