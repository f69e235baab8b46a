package frontend

import (
	"context"
	"errors"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/gateway"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// records serves api.Records. It checks and charges each call, and passes it to the gateway.
type records struct {
	api.UnsafeRecordsServer
	*Server
}

func (r records) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	return pass(ctx, r.Server, api.Grant_WRITE, (*gateway.Gateway).Write, req)
}

func (r records) Get(ctx context.Context, req *api.GetRequest) (*api.GetReply, error) {
	return pass(ctx, r.Server, api.Grant_READ, (*gateway.Gateway).Get, req)
}

func (r records) Scan(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	return pass(ctx, r.Server, api.Grant_READ, (*gateway.Gateway).Scan, req)
}

func (r records) Query(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	return pass(ctx, r.Server, api.Grant_READ, (*gateway.Gateway).Query, req)
}

// pass gives a call to the gateway. The context takes its account, and a hang-up, to the shard.
func pass[Request interface {
	limits.Message
	GetTable() string
}, Reply limits.Message](ctx context.Context, s *Server, right api.Grant_Right,
	call func(*gateway.Gateway, context.Context, Request) (Reply, error), req Request,
) (none Reply, _ error) {
	b, _, err := s.authorize(ctx, req.GetTable(), right)
	if err != nil {
		s.throttle.Delay(ctx, limits.RefusalCost(req.SizeVT()))
		write, _ := any(req).(*api.WriteRequest)
		return none, limits.TurnAway(err, write.GetRetry)
	}
	o := limits.Outcome{Size: req.SizeVT(), Write: right == api.Grant_WRITE}
	large := o.Size > limits.LargeMessage
	if o.LargeLookup() {
		// This cost is known beforehand, so a caller cannot get the work done and hang up on the wait.
		if _, err := s.throttle.Prepay(ctx, o.Size); err != nil {
			return none, err
		}
		o.Size = 0
	}
	if large {
		limits.ReservationOf(ctx).SetAtShard(true)
	}
	reply, err := call(b.Gateway, ctx, req)
	if large {
		limits.ReservationOf(ctx).SetAtShard(false)
	}
	o.Err, _ = errors.AsType[*api.Error](err)
	if query, ok := any(req).(*api.QueryRequest); ok {
		o.Full, o.Page = query.Full, any(reply).(*api.QueryReply)
	}
	cost := s.throttle.CostOf(quota.FromContext(ctx), o)
	switch {
	case err != nil:
	case o.Write:
		limits.ReservationOf(ctx).Overdraw(limits.Copies * reply.SizeVT())
	default:
		reply, err = limits.ReserveReply(ctx, reply)
	}
	s.throttle.Delay(ctx, cost)
	return reply, err
}
