package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// shardsAtOnce keeps a cluster of small shards from waiting on one after another. Each node paces its own hashing.
	shardsAtOnce = 16
	// spanTimeout outlasts a leader's wait for checksums.
	spanTimeout = time.Minute
)

// CheckSpan is the call that checks one span of a shard.
type CheckSpan func(context.Context, *api.CheckReplicasRequest) (*api.CheckReplicasReply, error)

// Replicas runs a consistency check of whole shards, and tells found, one call at a time, the sum of
// each shard's spans. A shard that cannot be checked keeps no other from it, and one that is dropped is left out.
func Replicas(ctx context.Context, check CheckSpan, shards []api.ShardID, found func(shard api.ShardID, sum *api.CheckReplicasReply)) error {
	var (
		work     errgroup.Group
		mu       sync.Mutex
		failures []error
	)
	work.SetLimit(shardsAtOnce)
	for _, shard := range shards {
		work.Go(func() error {
			sum, err := checkShard(ctx, check, shard)
			mu.Lock()
			defer mu.Unlock()
			if e, ok := errors.AsType[*api.Error](err); err == nil {
				found(shard, sum)
			} else if !ok || e.Code != api.Error_NOT_FOUND {
				failures = append(failures, fmt.Errorf("check shard %d: %w", shard, err))
			}
			return ctx.Err()
		})
	}
	if err := work.Wait(); err != nil {
		return err
	}
	return errors.Join(failures...)
}

func checkShard(ctx context.Context, check CheckSpan, shard api.ShardID) (*api.CheckReplicasReply, error) {
	union := func(a, b []api.NodeID) []api.NodeID {
		return slices.Compact(slices.Sorted(slices.Values(append(a, b...))))
	}
	sum := &api.CheckReplicasReply{}
	for req := (&api.CheckReplicasRequest{Shard: shard}); ; {
		bounded, cancel := context.WithTimeout(ctx, spanTimeout)
		span, err := check(bounded, req)
		cancel()
		if err != nil {
			return nil, err
		}
		sum.Bytes += span.Bytes
		sum.Compared, sum.Absent = union(sum.Compared, span.Compared), union(sum.Absent, span.Absent)
		sum.Differing, sum.NoMajority = union(sum.Differing, span.Differing), span.NoMajority
		sum.Copies, req.Cursor = span.Copies, span.Cursor
		if len(req.Cursor) == 0 {
			return sum, nil
		}
	}
}
