package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/verify"
)

// ExpectDifference says that a fault has altered a replica of a shard on purpose.
// A difference anywhere else is a bug, even though the cluster mends it.
func (w *Workload) ExpectDifference(shard api.ShardID) { w.altered.Store(shard, true) }

// ExpectsDifference reports whether ExpectDifference was called.
func (w *Workload) ExpectsDifference(shard api.ShardID) bool {
	_, ok := w.altered.Load(shard)
	return ok
}

// CompareReplicas returns once all voters of the shards have been found alike, after any repair.
// It ends a dispute only for a replica that isCopy accepts, since a verdict alone is not enough to make one a copy.
func (w *Workload) CompareReplicas(ctx context.Context, isCopy func(api.NodeID) bool, shards ...api.ShardID) error {
	var unexpected []error
	err := Await(ctx, func(ctx context.Context) error {
		var doubts []error
		failure := verify.Replicas(ctx, w.Admin().CheckReplicas, slices.Clone(shards), func(shard api.ShardID, sum *api.CheckReplicasReply) {
			switch {
			case sum.Differs() && !w.ExpectsDifference(shard):
				unexpected = append(unexpected, fmt.Errorf("the replicas of shard %d differ: %v", shard, sum))
			case sum.Differs() || len(sum.Absent) > 0:
				if i := slices.IndexFunc(sum.Copies, isCopy); i >= 0 && len(sum.Absent) == 0 {
					// Only an operator can tell whether the copy or the odd one is right. No client sees the difference, so either will do.
					_, err := w.Admin().CheckReplicas(ctx, &api.CheckReplicasRequest{Shard: shard, Trust: sum.Copies[i]})
					doubts = append(doubts, err)
				}
				doubts = append(doubts, fmt.Errorf("the replicas of shard %d are not known to be alike: %v", shard, sum))
				return
			}
			shards = slices.DeleteFunc(shards, func(other api.ShardID) bool { return other == shard })
		})
		return errors.Join(append(doubts, failure)...)
	})
	return errors.Join(append(unexpected, err)...)
}

// auditReplicas also fails for what the routine checks found and mended during the run.
func (w *Workload) auditReplicas(ctx context.Context) error {
	status, err := w.Admin().Status(ctx, &api.StatusRequest{})
	if err != nil {
		return err
	}
	var shards []api.ShardID
	for _, s := range status.Shards {
		if !w.othersShards[s.Shard.Id] {
			shards = append(shards, s.Shard.Id)
		}
		if s.Consistency.GetDifferences() > 0 && !w.ExpectsDifference(s.Shard.Id) {
			err = errors.Join(err, fmt.Errorf("the replicas of shard %d have differed: %v", s.Shard.Id, s.Consistency))
		}
	}
	return errors.Join(err, w.CompareReplicas(ctx, func(api.NodeID) bool { return false }, shards...))
}
