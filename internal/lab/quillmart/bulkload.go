package quillmart

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// A shop with more records than this is loaded by bulk writes, if the store has them. A smaller one is loaded
	// by single writes, so that all stores and versions that are compared begin alike.
	bulkAbove = 10_000_000
	// A batch gives each of some hundred shards a few dozen records. So many batches are under way at once.
	batchRecords, batchers = 8192, 3
)

type bulkWriter interface {
	BulkWrite(ctx context.Context, writes []*api.WriteRequest, stop <-chan struct{}) []*api.WriteResult
}

// loadInBulk makes so many writes, nearly in order.
func loadInBulk(
	ctx context.Context, to bulkWriter, total int64, write func(n int64) *api.WriteRequest, progress func(done, total int64),
) error {
	var next, done atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range batchers {
		group.Go(func() error {
			for end := next.Add(batchRecords); end-batchRecords < total; end = next.Add(batchRecords) {
				var batch []*api.WriteRequest
				for n := end - batchRecords; n < min(end, total); n++ {
					batch = append(batch, write(n))
				}
				if err := writeBatch(ctx, to, batch); err != nil {
					return err
				}
				done.Add(int64(len(batch)))
			}
			return nil
		})
	}
	return follow(group, &done, total, progress)
}

// writeBatch repeats those writes that fail.
func writeBatch(ctx context.Context, to bulkWriter, batch []*api.WriteRequest) error {
	return Persist(ctx, func() (err error) {
		var failed []*api.WriteRequest
		for i, result := range to.BulkWrite(ctx, batch, nil) {
			if result.Error != nil {
				failed, err = append(failed, batch[i]), result.Error
			}
		}
		batch = failed
		return err
	})
}
