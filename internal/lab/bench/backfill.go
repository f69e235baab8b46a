package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
)

const forever = time.Duration(math.MaxInt64)

// Backfill builds by_status twice: with nothing else to do, and under half of the capacity.
// The second build is cancelled if it takes longer than cancelAfter.
func (c *Cluster) Backfill(ctx context.Context, cancelAfter time.Duration) (*report.Result, error) {
	index := c.Layout.StatusIndex()
	if err := c.alone(ctx); err != nil {
		return nil, err
	}
	idle, err := c.build(ctx, forever)
	if err == nil {
		err = c.shop.Drop(ctx, index.Name)
	}
	if err != nil {
		return nil, err
	}

	c.awaitCompactions(ctx)
	rate, err := c.share(ctx, 0.5)
	if err != nil {
		return nil, err
	}
	before, err := c.measure(ctx, c.even("backfill", "before", rate, c.Duration))
	if err != nil {
		return nil, err
	}
	var busy float64
	t := c.even("backfill", "building", rate, cancelAfter+time.Minute)
	t.untilDone = true
	t.during = func(ctx context.Context, _ time.Time) (err error) {
		busy, err = c.build(ctx, cancelAfter)
		return err
	}
	during, err := c.measure(ctx, t)
	if err != nil {
		return nil, err
	}
	if status, err := c.client.IndexStatus(ctx, index.Name); status.GetIndex().GetState() == api.Index_READY {
		c.byStatus = true
	} else if err := cmp.Or(err, c.shop.Drop(ctx, index.Name)); err != nil {
		return nil, err
	}

	result := gather(during, []*report.Result{before, during})
	result.AtLeast("idle_rows_per_s", idle, 300_000)
	result.Note("under_load_rows_per_s", busy)
	result.Note("lookup_p99_before_ms", lookupP99(before.Series))
	result.Note("lookup_p99_building_ms", lookupP99(during.Series))
	result.AtMost("lookup_p99_ratio", ratio(lookupP99(during.Series), lookupP99(before.Series)), 2)
	result.AtMost("other_index_visible_ms", during.MaxVisible, report.VisibleLimit)
	result.Note("memory_growth_mib", float64((during.PeakRSS-before.PeakRSS)>>20))
	result.Note("disk_growth_mib", float64((during.PeakDisk-before.PeakDisk)>>20))
	return result, nil
}

// alone readies a scenario that makes and drops by_status itself.
func (c *Cluster) alone(ctx context.Context) error {
	if c.Part.Count > 1 {
		return errors.New("this scenario has one generator: with several, run steady and make by_status yourself")
	}
	return c.shop.Drop(ctx, c.Layout.StatusIndex().Name)
}

// build returns the rows per second, from asking for by_status until it is ready or cancelAfter has passed.
func (c *Cluster) build(ctx context.Context, cancelAfter time.Duration) (float64, error) {
	index, began := c.Layout.StatusIndex(), time.Now()
	bounded, cancel := context.WithTimeout(ctx, cancelAfter)
	defer cancel()
	if err := c.shop.Build(bounded, index); err != nil && time.Since(began) < cancelAfter {
		return 0, err
	}
	took := time.Since(began).Seconds()
	status, err := c.client.IndexStatus(ctx, index.Name)
	rows := status.GetRowsScanned()
	if status.GetIndex().GetState() == api.Index_READY {
		rows = cmp.Or(rows, uint64(c.Size.Orders))
	}
	c.logf("by_status is %v after %d rows and %.1f s", status.GetIndex().GetState(), rows, took)
	return float64(rows) / took, err
}
