package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
)

const (
	forever = time.Duration(math.MaxInt64)
	// trickle is so few operations a second that they should cost a build next to nothing.
	trickle = 400
)

// Backfill builds by_status with nothing else to do, then three such indexes at once, then one under a trickle, and
// then one under half of the capacity. A build under traffic is cancelled if it takes longer than cancelAfter.
func (c *Cluster) Backfill(ctx context.Context, cancelAfter time.Duration) (*report.Result, error) {
	index := c.Layout.StatusIndex()
	if err := c.alone(ctx); err != nil {
		return nil, err
	}
	idle, idleCPU, err := c.buildIdle(ctx, 1)
	if err != nil {
		return nil, err
	}
	three, threeCPU, err := c.buildIdle(ctx, 3)
	if err != nil {
		return nil, err
	}
	c.awaitCompactions(ctx)
	light, trickling, err := c.buildUnder(ctx, "trickle", trickle, cancelAfter)
	if err := cmp.Or(err, c.shop.Drop(ctx, index.Name)); err != nil {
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
	busy, during, err := c.buildUnder(ctx, "building", rate, cancelAfter)
	if err != nil {
		return nil, err
	}
	if status, err := c.client.IndexStatus(ctx, index.Name); status.GetIndex().GetState() == api.Index_READY {
		c.byStatus = true
	} else if err := cmp.Or(err, c.shop.Drop(ctx, index.Name)); err != nil {
		return nil, err
	}

	result := gather(during, []*report.Result{trickling, before, during})
	result.AtLeast("idle_rows_per_s", idle, 300_000)
	result.Note("idle_cpu_us_per_row", idleCPU)
	result.AtMost("three_at_once_time_ratio", ratio(idle, three), 2)
	result.Note("three_at_once_cpu_us_per_row", threeCPU)
	result.AtLeast("trickle_percent_of_idle", 100*ratio(light, idle), 80)
	result.AtLeast("under_load_rows_per_s", busy, 200_000)
	result.Note("lookup_p99_before_ms", lookupP99(before.Series))
	result.Note("lookup_p99_building_ms", lookupP99(during.Series))
	result.AtMost("lookup_p99_ratio", ratio(lookupP99(during.Series), lookupP99(before.Series)), 1.5)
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

// buildIdle builds some copies of by_status at once, and drops them. It returns the
// table's rows per second until the last is ready, and the servers' microseconds of CPU for each row.
func (c *Cluster) buildIdle(ctx context.Context, copies int) (rows, cpu float64, err error) {
	c.awaitCompactions(ctx)
	var group errgroup.Group
	var names []*api.IndexName
	began, cpuBefore := time.Now(), c.serverCPU()
	for i := range copies {
		index := c.Layout.StatusIndex()
		index.Name.Index += strconv.Itoa(i)
		names = append(names, index.Name)
		group.Go(func() error {
			_, err := c.build(ctx, index, forever)
			return err
		})
	}
	err = group.Wait()
	rows, cpu = float64(c.Size.Orders)/time.Since(began).Seconds(), 1e6*(c.serverCPU()-cpuBefore)/float64(c.Size.Orders)
	for _, name := range names {
		err = cmp.Or(err, c.shop.Drop(ctx, name))
	}
	return rows, cpu, err
}

func (c *Cluster) serverCPU() float64 {
	if c.Meter == nil {
		return 0
	}
	return c.Meter.Read().CPU
}

// buildUnder builds by_status under the mix, and returns its rows per second.
func (c *Cluster) buildUnder(ctx context.Context, name string, rate float64, cancelAfter time.Duration) (rows float64, run *report.Result, err error) {
	t := c.even("backfill", name, rate, cancelAfter+time.Minute)
	t.untilDone = true
	t.during = func(ctx context.Context, _ time.Time) (err error) {
		rows, err = c.build(ctx, c.Layout.StatusIndex(), cancelAfter)
		return err
	}
	run, err = c.measure(ctx, t)
	return rows, run, err
}

// build returns the rows per second, from asking for an index until it is ready or cancelAfter has passed.
func (c *Cluster) build(ctx context.Context, index *api.CreateIndex, cancelAfter time.Duration) (float64, error) {
	began := time.Now()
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
	c.logf("%s is %v after %d rows and %.1f s", index.Name.Index, status.GetIndex().GetState(), rows, took)
	return float64(rows) / took, err
}
