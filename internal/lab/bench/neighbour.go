package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// The neighbour is another tenant, whose records are nearly as large as records may be.
const (
	neighbourTable       = "neighbour"
	neighbourShards      = 6
	neighbourRecords     = 500
	neighbourRecordBytes = 390_000
)

// Neighbour runs the mix alone, then a tenant alone whose callers put large records as fast as they can, and then both.
func (c *Cluster) Neighbour(ctx context.Context, callers int) (*report.Result, error) {
	if callers < 1 {
		return nil, errors.New("--callers must be 1 or more")
	}
	table := &api.CreateTable{Name: neighbourTable, Key: []string{"id"}, Shards: neighbourShards}
	if err := c.shop.CreateTable(ctx, table); err != nil {
		return nil, err
	}
	c.calm(ctx)
	alone, err := c.measure(ctx, c.even("neighbour", "alone", c.Rate, c.Duration))
	if err != nil {
		return nil, err
	}

	// The nodes must first forget the mix, and grow their heaps and logs.
	sleepUntil(ctx, time.Now().Add(rest))
	if _, err := c.putLarge(ctx, callers, c.Warmup); err != nil {
		return nil, err
	}
	putsAlone, err := c.putLarge(ctx, callers, c.Duration)
	if err != nil {
		return nil, err
	}

	var putsBeside float64
	t := c.even("neighbour", "beside", c.Rate, c.Duration)
	t.during = func(ctx context.Context, _ time.Time) (err error) {
		putsBeside, err = c.putLarge(context.WithoutCancel(ctx), callers, c.Duration)
		return err
	}
	beside, err := c.measure(ctx, t)
	if err != nil {
		return nil, err
	}

	for run, puts := range map[*report.Result]float64{alone: putsAlone, beside: putsBeside} {
		writes := run.Series.Waits(report.Create, report.Update)
		run.Note("small_write_p50_ms", writes.P50)
		run.Note("small_write_p99_ms", writes.P99)
		run.Note("lookup_p99_ms", lookupP99(run.Series))
		run.Note("large_puts_per_s", puts)
	}
	return gather(beside, []*report.Result{alone, beside}), nil
}

// putLarge returns how many puts were acknowledged in a second.
func (c *Cluster) putLarge(ctx context.Context, callers int, length time.Duration) (float64, error) {
	size := c.Size
	size.RecordBytes = neighbourRecordBytes
	data, began := quillmart.NewData(size, c.Seed), time.Now()
	var acknowledged atomic.Int64
	var group errgroup.Group
	for range callers {
		group.Go(func() error {
			for time.Since(began) < length {
				record := quillmart.Account{ID: rand.Int64N(neighbourRecords), Profile: data.Filler(rand.Uint64())}
				_, err := c.client.Write(ctx, &api.WriteRequest{Table: neighbourTable, Fields: record.Doc()})
				if err == nil {
					acknowledged.Add(1)
				} else if quillmart.Code(err) != api.Error_OVERLOADED {
					return fmt.Errorf("a large put: %w", err)
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return float64(acknowledged.Load()) / time.Since(began).Seconds(), err
}
