package frontend

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/frontend/rates"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// A call by HTTP or gRPC is held to its key's rate at the node that takes it, and not again at its shard. One call may take
// several reads and writes, as a statement of PartiQL does. All of them count, but only the first can be refused:
// a low rate would otherwise stop such a call halfway, every time.

type admittedKey struct{}

// asOneCall marks the context of a call whose key has a rate.
func asOneCall(ctx context.Context) context.Context {
	return context.WithValue(ctx, admittedKey{}, new(atomic.Bool))
}

// asBatch undoes that for the parts of a batch, which each have a result of their own, unless the call is under way.
func asBatch(ctx context.Context) context.Context {
	if admitted, marked := ctx.Value(admittedKey{}).(*atomic.Bool); marked && !admitted.Load() {
		return context.WithValue(ctx, admittedKey{}, nil)
	}
	return ctx
}

// checkRate counts a request as so many calls of its API key, or refuses it.
func (s *Server) checkRate(ctx context.Context, b *Backend, calls int) error {
	view := b.Host.View()
	key := rates.Limited(view, quota.FromContext(ctx))
	if key == nil {
		return nil
	}
	admitted, marked := ctx.Value(admittedKey{}).(*atomic.Bool)
	if marked && admitted.Load() {
		s.Rates.Charge(view, key, float64(calls), time.Now())
		return nil
	}
	if refusal := s.Rates.Admit(view, key, float64(calls), time.Now()); refusal != nil {
		return refusal
	}
	if marked {
		admitted.Store(true)
	}
	return nil
}
