package bench

import (
	"context"
	"math"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
)

// The load stays at 60% for this long after its fall.
const relief = 15 * time.Second

// Overload offers twice the capacity, and then 60% of it. Here --rate is another name for --capacity.
func (c *Cluster) Overload(ctx context.Context) (*report.Result, error) {
	capacity, err := c.share(ctx, 1)
	if err != nil {
		return nil, err
	}
	t := c.even("overload", "", 2*capacity, c.Duration)
	t.phases = append(t.phases, traffic.Phase{Rate: 0.6 * capacity, Duration: relief})
	before := c.metrics()
	result, err := c.measure(ctx, t)
	if err != nil {
		return nil, err
	}
	result.EventAt = int(c.Duration / time.Second)
	result.PrintSeconds(c.Log, result.EventAt-2, result.EventAt+8, report.Login, report.List, report.Create, report.Close)
	overloadFigures(result)
	result.AtMost("elections", c.metrics().Since(before, "ledgerline_elections_total"), 0)
	return result, c.noteSpreads(ctx, result)
}

func overloadFigures(r *report.Result) {
	over, after := r.Series[:r.EventAt], r.Series[r.EventAt:]
	lookups, writes, refusals := over.Waits(report.Lookups...), over.Waits(report.Writes...), over.Waits(report.Refusal)
	capacity := float64(lookups.Count+writes.Count) / float64(2*len(over))
	writesServed := 100 - percent(writes.Errors, writes.Count)

	r.AtLeast("served_percent_of_capacity", 100*over.Rate()/capacity, 80)
	r.AtLeast("lookups_served_percent", 100-percent(lookups.Errors, lookups.Count), math.Floor(writesServed))
	r.Note("writes_served_percent", writesServed)
	r.Note("lookup_p99_ms", lookups.P99)
	r.Note("refused_as_overloaded", float64(refusals.Count))
	r.AtMost("failed_in_other_ways", float64(lookups.Errors+writes.Errors-refusals.Count), 0)
	r.Note("refusal_p50_ms", refusals.P50)
	r.Note("refusal_p99_ms", refusals.P99)
	r.AtMost("limits_hold_again_after_s", float64(after.Recovery()), 5)
}
