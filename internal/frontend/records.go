package frontend

import (
	"context"
	"errors"
	"time"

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
	wait := func(cost time.Duration) {
		if cost > 0 {
			sleep(ctx, s.throttle.charge(quota.FromContext(ctx), cost, time.Now()))
		}
	}
	b, _, err := s.authorize(ctx, req.GetTable(), right)
	if err != nil {
		wait(refusalOf(req.SizeVT()))
		return none, err
	}
	reply, err := call(b.Client, ctx, req)
	refusal, _ := errors.AsType[*api.Error](err)
	write := right == api.Grant_WRITE
	switch {
	case err != nil:
	case write:
		reservationOf(ctx).Overdraw(copies * reply.SizeVT())
	default:
		reply, err = reserveReply(ctx, reply)
	}
	wait(wasteOf(req.SizeVT(), write, refusal))
	return reply, err
}
