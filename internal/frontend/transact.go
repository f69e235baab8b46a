package frontend

import (
	"context"
	"errors"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/gateway"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/network/auth"
)

func (r records) Transact(ctx context.Context, req *api.TransactRequest) (*api.TransactReply, error) {
	b, err := r.authorizeParts(ctx, schema.CheckWriteParts(req), auth.NeedsOf(req, nil), req.SizeVT())
	if err != nil {
		return nil, limits.TurnAway(err, req.GetRetry)
	}
	reply, err := passAuthorized(ctx, r.Server, b, (*gateway.Gateway).Transact, req)
	if auth.OnlyChecks(req) {
		if refusal := r.checkStillValid(ctx); refusal != nil {
			return nil, refusal
		}
	}
	return reply, err
}

func (r records) TransactGet(ctx context.Context, req *api.TransactGetRequest) (*api.TransactGetReply, error) {
	b, err := r.authorizeParts(ctx, schema.CheckParts(len(req.Gets)), auth.NeedsOf(nil, req), req.SizeVT())
	if err != nil {
		return nil, err
	}
	return passAuthorized(ctx, r.Server, b, (*gateway.Gateway).TransactGet, req)
}

// authorizeParts refuses a whole transaction, of some size, if its parts are miscounted or the caller lacks the right for any.
func (r records) authorizeParts(ctx context.Context, miscount *api.Error, needs []auth.Need, size int) (b *Backend, err error) {
	if miscount != nil {
		err = miscount
	}
	for i := 0; i < len(needs) && err == nil; i++ {
		b, _, err = r.authorize(ctx, needs[i].Table, needs[i].Right)
		if refusal, _ := errors.AsType[*api.Error](err); refusal.GetCode() == api.Error_FORBIDDEN {
			err = refusal.OfPart(i)
		}
	}
	if err == nil {
		err = r.checkRate(ctx, b, len(needs))
	}
	if err != nil {
		r.throttle.Delay(ctx, limits.RefusalCost(size))
	}
	return b, err
}
