package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// StatusFunc asks a cluster for its status.
type StatusFunc func(context.Context, *api.StatusRequest) (*api.StatusReply, error)

// Retain is PruneOlder by the cluster's agreed time, since one bad time server can mislead both the nodes and this machine.
func Retain(ctx context.Context, status StatusFunc, s store.Store, retain time.Duration) error {
	now := time.Now()
	err := persist(ctx, func() error {
		switch reply, err := status(ctx, &api.StatusRequest{}); {
		case err != nil || version.Lacks(reply.Format, version.Format6):
			return err
		case reply.AgreedTimeMs == 0:
			return api.Errorf(api.Error_UNAVAILABLE, "the catalog has yet to compare the nodes' clocks")
		default:
			now = time.UnixMilli(reply.AgreedTimeMs)
			return nil
		}
	})
	if err == nil {
		_, err = pruneOlder(ctx, s, retain, now)
	}
	return err
}

// KeepPruned prunes a backup now and then, until the context ends, so that it has the moments of at least some time.
// Each prune writes the records of the changed tables again, so it waits for a quarter of that time in between.
func KeepPruned(ctx context.Context, status StatusFunc, s store.Store, retain time.Duration, warn func(error)) {
	for ; ctx.Err() == nil; sleep(ctx, retain/4) {
		if err := Retain(ctx, status, s, retain); err != nil && ctx.Err() == nil {
			warn(fmt.Errorf("the backup could not be pruned: %w", err))
		}
	}
}
