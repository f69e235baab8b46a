package quillmart

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// So many writes are in flight at once, which lets each sync carry many.
	loaders          = 2048
	progressInterval = 100 * time.Millisecond
	// A record that cannot be written for this long ends the load.
	retryTimeout = time.Minute
)

// Sink takes loaded records. Taking one twice must do no harm.
type Sink interface {
	PutAccount(context.Context, Account) error
	PutOrder(context.Context, Order) (token string, err error)
}

// Load writes a part of the data. If progress is not nil, Load calls it
// several times a second and at the end, on the caller's goroutine.
func Load(ctx context.Context, sink Sink, data *Data, part Part, progress func(done, total int64)) error {
	accounts := part.Share(data.Accounts)
	total := accounts + part.Share(data.Orders)
	put := func(ctx context.Context, n int64) error {
		if n < accounts {
			return sink.PutAccount(ctx, data.Account(part.After(0)+n*part.Count))
		}
		_, err := sink.PutOrder(ctx, data.Order(part.After(0)+(n-accounts)*part.Count))
		return err
	}
	return Each(ctx, total, put, progress)
}

// Each calls do for every number from 0 up to total, many at once and nearly in
// order, and tries again where it fails. Progress is as for Load.
func Each(ctx context.Context, total int64, do func(context.Context, int64) error, progress func(done, total int64)) error {
	var next, done atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(loaders, total) {
		group.Go(func() error {
			for n := next.Add(1) - 1; n < total; n = next.Add(1) - 1 {
				if err := persistAmong(ctx, &done, func() error { return do(ctx, n) }); err != nil {
					return err
				}
				done.Add(1)
			}
			return nil
		})
	}
	if progress == nil {
		return group.Wait()
	}
	finished := make(chan error)
	go func() { finished <- group.Wait() }()
	for tick := time.Tick(progressInterval); ; {
		select {
		case <-tick:
			progress(done.Load(), total)
		case err := <-finished:
			progress(done.Load(), total)
			return err
		}
	}
}

// persistAmong is Persist for as long as other calls get done. When thousands of loaders overload one shard, some
// record is refused for a whole minute by mere chance. So do some of an audit's pages time out.
func persistAmong(ctx context.Context, done *atomic.Int64, call func() error) error {
	for {
		before := done.Load()
		err := Persist(ctx, call)
		if code := Code(err); code != api.Error_OVERLOADED && code != api.Error_UNAVAILABLE || done.Load() == before {
			return err
		}
	}
}

// Persist repeats a call until it succeeds, is refused for good, or has failed for a minute.
func Persist(ctx context.Context, call func() error) error {
	start := time.Now()
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := call()
		if err == nil || final(err) {
			return err
		}
		if time.Since(start) > retryTimeout {
			return fmt.Errorf("still failing after %v: %w", retryTimeout, err)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func final(err error) bool {
	switch Code(err) {
	case api.Error_INVALID, api.Error_UNAUTHENTICATED, api.Error_FORBIDDEN,
		api.Error_NOT_FOUND, api.Error_DUPLICATE, api.Error_CONDITION_FAILED:
		return true
	}
	return false
}

// Code returns an error's code. One that has none leaves the outcome unknown, and nil has UNSPECIFIED.
func Code(err error) api.Error_Code {
	if err == nil {
		return api.Error_UNSPECIFIED
	}
	if e, ok := errors.AsType[*api.Error](err); ok {
		return e.Code
	}
	return api.Error_OUTCOME_UNKNOWN
}
