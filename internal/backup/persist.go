package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const (
	// outageTimeout is how long one step waits for the cluster. Whatever has given up can be run again, and goes on.
	outageTimeout = 2 * time.Minute
	retryPause    = 100 * time.Millisecond
)

// persist repeats a step, which must be safe to repeat, through an outage.
func persist(ctx context.Context, step func() error) error {
	for began := time.Now(); ; sleep(ctx, retryPause) {
		err := step()
		passing := errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) ||
			errors.Is(err, client.ErrOutcomeUnknown)
		if !passing || ctx.Err() != nil || time.Since(began) > outageTimeout {
			return err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// repeat has a goroutine do a chore after each pause, until the function that it returns is called.
func repeat(ctx context.Context, pause time.Duration, chore func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	worker.Go(func() {
		for sleep(ctx, pause); ctx.Err() == nil; sleep(ctx, pause) {
			chore(ctx)
		}
	})
	return func() {
		cancel()
		worker.Wait()
	}
}

// alter makes a change that may be repeated. The client draws each call's request id, by the cluster's time.
func alter(ctx context.Context, c *client.Client, req *api.AlterRequest) error {
	return persist(ctx, func() error {
		_, err := c.Alter(ctx, req)
		return err
	})
}

// readCatalog refuses a copy that leaves tables out, since those would pass for dropped.
func readCatalog(ctx context.Context, c *client.Client) (view *topology.View, _ error) {
	err := persist(ctx, func() error {
		whole, err := c.Catalog(ctx)
		view = new(topology.View).Apply(topology.ShowDropped(whole))
		return err
	})
	if err == nil && len(view.OnlyTables) > 0 {
		err = api.Errorf(api.Error_FORBIDDEN, "this API key sees only some tables; backups and restores need the grant *:admin")
	}
	return view, err
}
