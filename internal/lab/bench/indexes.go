package bench

import (
	"context"
	"fmt"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
)

// Indexes measures the CPU of two kinds of write while the orders have 1, 4 and then 16 indexes.
// A create adds an entry to each index, and an update changes none.
func (c *Cluster) Indexes(ctx context.Context) (*report.Result, error) {
	if err := c.alone(ctx); err != nil {
		return nil, err
	}
	var runs []*report.Result
	indexes := 1
	for _, wanted := range []int{1, 4, 16} {
		for ; indexes < wanted; indexes++ {
			if err := c.shop.Build(ctx, c.Layout.BuyerIndex(indexes)); err != nil {
				return nil, err
			}
		}
		for _, kind := range []report.Kind{report.Update, report.Create} {
			c.calm(ctx)
			c.awaitCompactions(ctx)
			t := c.even("indexes", fmt.Sprintf("%v_with_%d", kind, indexes), c.Rate, c.Duration)
			t.mix = traffic.Mix{}
			t.mix[kind] = 1
			run, err := c.measure(ctx, t)
			if err != nil {
				return nil, err
			}
			run.Note("cpu_us", run.ServerCPU)
			runs = append(runs, run)
		}
	}
	return gather(runs[0], runs), nil
}
