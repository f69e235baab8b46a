package frontend

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/gateway"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/task"
)

// A longer answer than this is turned into JSON on a goroutine, since every lookup on a loop would wait for that.
const maxLoopReplyBytes = limits.LargeMessage / 2

// The answer to a write is sent whatever its account holds, up to this size. A larger one needs room, or is left for a retry to fetch.
const maxOverdrawnBytes = 4 << 20

type guarded interface {
	limits.Message
	proto.Message
}

func isWrite(req limits.Message) bool {
	switch req.(type) {
	case *api.WriteRequest, *api.TransactRequest:
		return true
	}
	return false
}

// pass gives a call to the gateway. The context takes its account, and a hang-up, to the shard.
func pass[Request guarded, Reply limits.Message](ctx context.Context, s *Server,
	call func(*gateway.Gateway, context.Context, Request) (Reply, error), req Request,
) (none Reply, _ error) {
	b, _, err := s.letIn(ctx, req)
	if err != nil {
		return none, s.turnAway(ctx, req, err)
	}
	return passAuthorized(ctx, s, b, call, req)
}

// passThen is pass for a call that may be on a loop, by the rules of package task. There it uses start
// in place of call, and leaves to a goroutine whatever must wait or is large.
func passThen[Request guarded, Reply limits.Message](ctx context.Context, s *Server,
	call func(*gateway.Gateway, context.Context, Request) (Reply, error),
	start func(*gateway.Gateway, dispatch.Caller, Request, func(Reply, error)) error,
	req Request, then func(Reply, error),
) {
	var none Reply
	t, asked := task.Of(ctx), limits.Outcome{Size: req.SizeVT(), Write: isWrite(req)}
	b, _, err := s.letIn(ctx, req)
	if err != nil {
		t.Block(func() { then(none, s.turnAway(ctx, req, err)) })
		return
	}
	if !t.OnLoop() || asked.Size > limits.LargeMessage {
		t.Block(func() { then(passAuthorized(ctx, s, b, call, req)) })
		return
	}
	answered := func(reply Reply, err error) {
		t.Resume(func() {
			o := outcomeOf(asked, req, reply, err)
			cost := s.throttle.CostOf(quota.FromContext(ctx), o)
			if cost > 0 || reply.SizeVT()+o.Err.SizeVT() > maxLoopReplyBytes {
				t.Block(func() { then(settle(ctx, s, o, cost, reply, err)) })
			} else {
				then(settle(ctx, s, o, cost, reply, err))
			}
		})
	}
	t.Await(func() {
		if err := start(b.Gateway, dispatch.Caller{Context: ctx, Task: t}, req, answered); err != nil {
			answered(none, err)
		}
	})
}

// turnAway makes the caller of a request that is not authorized wait, and words the refusal.
func (s *Server) turnAway(ctx context.Context, req limits.Message, err error) error {
	s.throttle.Delay(ctx, limits.RefusalCost(req.SizeVT()))
	write, _ := req.(*api.WriteRequest)
	return limits.TurnAway(err, write.GetRetry)
}

func passAuthorized[Request, Reply limits.Message](ctx context.Context, s *Server, b *Backend,
	call func(*gateway.Gateway, context.Context, Request) (Reply, error), req Request,
) (none Reply, _ error) {
	o := limits.Outcome{Size: req.SizeVT(), Write: isWrite(req)}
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
		ctx = dispatch.YieldingTo(ctx, limits.ReservationOf(ctx).Wanted())
	}
	reply, err := call(b.Gateway, ctx, req)
	if large {
		limits.ReservationOf(ctx).SetAtShard(false)
	}
	o = outcomeOf(o, req, reply, err)
	return settle(ctx, s, o, s.throttle.CostOf(quota.FromContext(ctx), o), reply, err)
}

// outcomeOf adds a request's answer to what was known of its outcome beforehand.
func outcomeOf(o limits.Outcome, req, reply limits.Message, err error) limits.Outcome {
	o.Err, _ = errors.AsType[*api.Error](err)
	if query, ok := req.(*api.QueryRequest); ok {
		o.Full, o.Page = query.Full, reply.(*api.QueryReply)
	}
	return o
}

// settle charges a caller for an answer, and returns what it is told. It waits only for a cost, or for a large reply.
func settle[Reply limits.Message](
	ctx context.Context, s *Server, o limits.Outcome, cost time.Duration, reply Reply, err error,
) (Reply, error) {
	switch {
	case limits.IsLargeRefusal(o.Err):
		refusal := s.checkStillValid(ctx)
		if refusal == nil {
			_, refusal = limits.ReserveReply(ctx, o.Err)
		}
		err = cmp.Or(refusal, err)
	case auth.ShowsRecords(o.Err):
		limits.ReservationOf(ctx).Overdraw(limits.Copies * o.Err.SizeVT())
		err = cmp.Or(s.checkStillValid(ctx), err)
	case err != nil:
	case o.Write && reply.SizeVT() > maxOverdrawnBytes:
		if reply, err = limits.ReserveReply(ctx, reply); err != nil {
			err = limits.NoMemory().InDoubt()
		}
	case o.Write:
		limits.ReservationOf(ctx).Overdraw(limits.Copies * reply.SizeVT())
	default:
		if err := s.checkStillValid(ctx); err != nil {
			var none Reply
			return none, err
		}
		reply, err = limits.ReserveReply(ctx, reply)
	}
	s.throttle.Delay(ctx, cost)
	return reply, err
}

// declined is the error of a call that is to be served anew on a goroutine, so its caller never sees it.
func declined() *api.Error {
	return api.Errorf(api.Error_UNAVAILABLE, "this call cannot wait on a loop")
}
