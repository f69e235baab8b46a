package bench

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/bench/report"
	"github.com/ledgerline/ledgerline/internal/keys"
	"github.com/ledgerline/ledgerline/internal/quillmart"
	"github.com/ledgerline/ledgerline/record"
)

// Hot runs the mix with by_status, first with spreading off and then with it on.
// The mix must query that index, and the nodes should limit what an index shard takes.
func (c *Cluster) Hot(ctx context.Context) (*report.Result, error) {
	var runs []*report.Result
	for _, name := range []string{"off", "on"} {
		if err := c.alone(ctx); err != nil {
			return nil, err
		}
		index := c.Layout.StatusIndex()
		index.Definition.NoSpreading = name == "off"
		if err := c.shop.Build(ctx, index); err != nil {
			return nil, err
		}
		c.calm(ctx)
		run, err := c.heat(ctx, name)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	result := gather(runs[1], runs)
	merchants, err := c.client.IndexStatus(ctx, c.Layout.MerchantIndex().Name)
	result.Note("merchants_spread", float64(len(merchants.GetSpreads())))
	return result, err
}

// sighting is the index's status at some time into the run.
type sighting struct {
	at time.Duration
	*api.IndexStatusReply
}

// width returns over how many buckets status=open is spread.
func (s sighting) width() uint32 {
	open, _ := keys.Append(nil, record.Text(quillmart.Open))
	for _, spread := range s.Spreads {
		if bytes.Equal(spread.Value, open) {
			return spread.Width
		}
	}
	return 1
}

func (c *Cluster) heat(ctx context.Context, name string) (*report.Result, error) {
	var seen []sighting
	t := c.even("hot", name, c.Rate, c.Duration)
	t.during = func(ctx context.Context, start time.Time) error {
		for ok := true; ok; ok = sleepUntil(ctx, time.Now().Add(pollInterval)) {
			if status, err := c.client.IndexStatus(ctx, c.Layout.StatusIndex().Name); err == nil && time.Since(start) < c.Duration {
				seen = append(seen, sighting{time.Since(start), status})
			}
		}
		return nil
	}
	r, err := c.measure(ctx, t)
	if err != nil || len(seen) == 0 {
		return r, err
	}

	first, last := seen[0], seen[len(seen)-1]
	writes := r.Series.Waits(report.Writes...)
	r.Note("writes_on_open_percent", percent(r.Series.Waits(report.Create, report.Close).Count, writes.Count))
	r.Note("writes_failed_percent", percent(writes.Errors, writes.Count))
	var lag uint32
	for _, s := range seen {
		lag = max(lag, s.GetLagMs())
	}
	r.Note("highest_lag_ms", float64(lag))
	if name == "off" {
		r.Note("visible_ms", r.MaxVisible)
		r.Note("busiest_shard_over_mean", imbalance(seen[len(seen)/2], last))
		return r, nil
	}
	r.Note("width_at_start", float64(first.width()))
	r.Note("width_at_end", float64(last.width()))
	r.AtMost("spread_after_s", widened(seen, 2), 5)
	r.Note("settled_after_s", widened(seen, last.width()))
	r.AtMost("visible_ms", r.MaxVisible, report.VisibleLimit)
	r.AtMost("busiest_shard_over_mean", imbalance(seen[len(seen)/2], last), 2)
	r.AtMost("status_list_p99_ms", r.Series.Waits(report.StatusList).P99, 25)
	return r, nil
}

// widened returns the seconds until the value was spread so widely, or else those of the whole run.
func widened(seen []sighting, width uint32) float64 {
	for _, s := range seen {
		if s.width() >= width {
			return s.at.Seconds()
		}
	}
	return seen[len(seen)-1].at.Seconds()
}

// imbalance compares the changes that the busiest shard took between two sightings with the mean.
func imbalance(from, to sighting) float64 {
	if len(from.Changes) != len(to.Changes) || len(to.Changes) == 0 {
		return 0
	}
	taken, sum := make([]float64, len(to.Changes)), 0.0
	for i := range taken {
		taken[i] = float64(to.Changes[i]) - float64(from.Changes[i])
		sum += taken[i]
	}
	return ratio(slices.Max(taken), sum/float64(len(taken)))
}
