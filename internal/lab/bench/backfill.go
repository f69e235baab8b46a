package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const (
	forever = time.Duration(math.MaxInt64)
	// trickle is so few operations a second that they should cost a build next to nothing.
	trickle = 400
	// wantedRows is how many rows a build should take in a second.
	wantedRows = 500_000
)

// Builds says which builds the scenario Backfill makes.
type Builds struct {
	// Index is one of BuildableIndexes, and Runs are some of BuildRuns.
	Index string
	Runs  []string
	// A build under traffic is cancelled if it takes longer than this.
	CancelAfter time.Duration
}

var (
	// BuildRuns are a build with nothing else to do, three such at once, one under a trickle of requests,
	// and one under half of the capacity.
	BuildRuns = []string{"idle", "three", "trickle", "load"}
	// BuildableIndexes have two hot values, many random ones, and unique random ones.
	BuildableIndexes = []string{"status", "buyer", "unique"}
)

// Check refuses an unknown index or run.
func (b Builds) Check() error {
	unknown := func(run string) bool { return !slices.Contains(BuildRuns, run) }
	if !slices.Contains(BuildableIndexes, b.Index) || len(b.Runs) == 0 || slices.ContainsFunc(b.Runs, unknown) {
		return fmt.Errorf("--index is one of %v, and --runs are some of %v", BuildableIndexes, BuildRuns)
	}
	return nil
}

func (b Builds) index(layout quillmart.Layout) *api.CreateIndex {
	switch b.Index {
	case "buyer":
		return layout.BuyerIndex(0)
	case "unique":
		return layout.ReceiptIndex()
	}
	return layout.StatusIndex()
}

// Backfill builds an index of the orders in each of some runs.
func (c *Cluster) Backfill(ctx context.Context, b Builds) (*report.Result, error) {
	index := b.index(c.Layout)
	if err := c.alone(ctx); err != nil {
		return nil, err
	}
	var figures report.Result
	var runs []*report.Result
	var idle float64
	for _, name := range BuildRuns {
		if !slices.Contains(b.Runs, name) {
			continue
		}
		if err := c.shop.Drop(ctx, index.Name); err != nil {
			return nil, err
		}
		c.awaitCompactions(ctx)
		var rows, cpu float64
		var before, during *report.Result
		var err error
		switch name {
		case "idle":
			idle, cpu, err = c.buildIdle(ctx, index, 1)
			figures.AtLeast("idle_rows_per_s", idle, wantedRows)
			figures.Note("idle_cpu_us_per_row", cpu)
		case "three":
			if rows, cpu, err = c.buildIdle(ctx, index, 3); idle > 0 {
				figures.AtMost("three_at_once_time_ratio", ratio(idle, rows), 2)
			}
			figures.Note("three_at_once_cpu_us_per_row", cpu)
		case "trickle":
			if rows, during, err = c.buildUnder(ctx, index, name, trickle, b.CancelAfter); idle > 0 {
				figures.AtLeast("trickle_percent_of_idle", 100*ratio(rows, idle), 80)
			}
			runs = append(runs, during)
		case "load":
			before, during, err = c.buildUnderLoad(ctx, index, b.CancelAfter, &figures)
			runs = append(runs, before, during)
		}
		if err != nil {
			return nil, err
		}
	}
	result := &report.Result{Scenario: "backfill"}
	if len(runs) > 0 {
		result = gather(runs[len(runs)-1], runs)
	}
	result.Figures = append(result.Figures, figures.Figures...)
	return result, nil
}

// buildUnderLoad runs half of the capacity, first alone and then beside a build.
func (c *Cluster) buildUnderLoad(
	ctx context.Context, index *api.CreateIndex, cancelAfter time.Duration, figures *report.Result,
) (before, during *report.Result, _ error) {
	rate, err := c.share(ctx, 0.5)
	if err != nil {
		return nil, nil, err
	}
	if before, err = c.measure(ctx, c.even("backfill", "before", rate, c.Duration)); err != nil {
		return nil, nil, err
	}
	rows, during, err := c.buildUnder(ctx, index, "building", rate, cancelAfter)
	if err != nil {
		return nil, nil, err
	}
	if status, err := c.client.IndexStatus(ctx, index.Name); status.GetIndex().GetState() == api.Index_READY {
		c.byStatus = index.Name.Index == quillmart.ByStatus
	} else if err := cmp.Or(err, c.shop.Drop(ctx, index.Name)); err != nil {
		return nil, nil, err
	}
	figures.AtLeast("under_load_rows_per_s", rows, wantedRows)
	figures.Note("lookup_p99_before_ms", lookupP99(before.Series))
	figures.Note("lookup_p99_building_ms", lookupP99(during.Series))
	figures.AtMost("lookup_p99_ratio", ratio(lookupP99(during.Series), lookupP99(before.Series)), 1.5)
	figures.AtMost("other_index_visible_ms", during.MaxVisible, report.VisibleLimit)
	figures.Note("memory_growth_mib", float64((during.PeakRSS-before.PeakRSS)>>20))
	figures.Note("disk_growth_mib", float64((during.PeakDisk-before.PeakDisk)>>20))
	return before, during, nil
}

// alone readies a scenario that makes and drops by_status itself.
func (c *Cluster) alone(ctx context.Context) error {
	if c.Part.Count > 1 {
		return errors.New("this scenario has one generator: with several, run steady and make by_status yourself")
	}
	return c.shop.Drop(ctx, c.Layout.StatusIndex().Name)
}

// buildIdle builds some copies of an index at once, and drops them. It returns the
// table's rows per second until the last is ready, and the servers' microseconds of CPU for each row.
func (c *Cluster) buildIdle(ctx context.Context, of *api.CreateIndex, copies int) (rows, cpu float64, err error) {
	var group errgroup.Group
	var names []*api.IndexName
	began, cpuBefore := time.Now(), c.serverCPU()
	for i := range copies {
		index := of.CloneVT()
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

// buildUnder builds an index under the mix, and returns its rows per second.
func (c *Cluster) buildUnder(
	ctx context.Context, index *api.CreateIndex, name string, rate float64, cancelAfter time.Duration,
) (rows float64, run *report.Result, err error) {
	t := c.even("backfill", name, rate, cancelAfter+time.Minute)
	t.untilDone = true
	t.during = func(ctx context.Context, _ time.Time) (err error) {
		rows, err = c.build(ctx, index, cancelAfter)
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
