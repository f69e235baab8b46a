package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/record"
)

// With this share of the merchants' traffic, one merchant has 40% of the mix's writes.
const giantShare = 0.55

// hotRun is a run in which one value of an index turns hot.
type hotRun struct {
	trial
	index *api.IndexName
	value record.Value
	page  report.Kind
}

// Hot makes the named runs. In "giant" one merchant turns hot. In "off" and "on"
// status=open does, without and with spreading. The mix must query by_status, and
// the nodes should limit what an index shard takes.
func (c *Cluster) Hot(ctx context.Context, names []string) (*report.Result, error) {
	var runs []*report.Result
	for _, name := range names {
		h, err := c.prepareHot(ctx, name)
		if err != nil {
			return nil, err
		}
		c.calm(ctx)
		run, err := c.heat(ctx, h)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	if len(runs) == 0 {
		return nil, errors.New("name at least one run")
	}
	result := gather(runs[len(runs)-1], runs)
	return result, c.noteSpreads(ctx, result)
}

// Sweep first builds by_status if the mix queries it, so that it shows what that index costs of the capacity.
func (c *Cluster) Sweep(ctx context.Context) (*report.Result, error) {
	if c.byStatus && c.local != nil {
		if err := c.shop.Build(ctx, c.Layout.StatusIndex()); err != nil {
			return nil, err
		}
		c.calm(ctx)
	}
	return c.Runner.Sweep(ctx)
}

// noteSpreads shows what a scenario has done for good to the merchants' pages.
func (c *Cluster) noteSpreads(ctx context.Context, result *report.Result) error {
	merchants, err := c.client.IndexStatus(ctx, c.Layout.MerchantIndex().Name)
	result.Note("merchants_spread", float64(len(merchants.GetSpreads())))
	return err
}

func (c *Cluster) prepareHot(ctx context.Context, name string) (hotRun, error) {
	t, index := c.even("hot", name, c.Rate, c.Duration), c.Layout.StatusIndex()
	if err := c.alone(ctx); err != nil {
		return hotRun{}, err
	}
	switch c.byStatus = name != "giant"; name {
	case "giant":
		t.giant = giantShare
		t.mix[report.List], t.mix[report.StatusList] = t.mix[report.List]+t.mix[report.StatusList], 0
		return hotRun{t, c.Layout.MerchantIndex().Name, record.Int(c.Size.Merchants), report.List}, nil
	case "off", "on":
		index.Definition.NoSpreading = name == "off"
		return hotRun{t, index.Name, record.Text(quillmart.Open), report.StatusList}, c.shop.Build(ctx, index)
	}
	return hotRun{}, fmt.Errorf("there is no run %q, only giant, off and on", name)
}

// sighting is the index's status at some time into the run, and the hot value's width.
type sighting struct {
	at    time.Duration
	width uint32
	*api.IndexStatusReply
}

func (h hotRun) width(status *api.IndexStatusReply) uint32 {
	value, _ := keys.Append(nil, h.value)
	for _, spread := range status.Spreads {
		if bytes.Equal(spread.Value, value) {
			return spread.Width
		}
	}
	return 1
}

func (c *Cluster) heat(ctx context.Context, h hotRun) (*report.Result, error) {
	var seen []sighting
	var halfway usage.Metrics
	h.during = func(ctx context.Context, start time.Time) error {
		for ok := true; ok; ok = sleepUntil(ctx, time.Now().Add(pollInterval)) {
			if status, err := c.client.IndexStatus(ctx, h.index); err == nil && time.Since(start) < c.Duration {
				seen = append(seen, sighting{time.Since(start), h.width(status), status})
			}
			if halfway == nil && time.Since(start) >= c.Duration/2 {
				halfway = c.metrics()
			}
		}
		return nil
	}
	r, err := c.measure(ctx, h.trial)
	if err != nil || len(seen) == 0 {
		return r, err
	}

	first, last := seen[0], seen[len(seen)-1]
	writes := r.Series.Waits(report.Writes...)
	r.Note("writes_failed_percent", percent(writes.Errors, writes.Count))
	var lag uint32
	for _, s := range seen {
		lag = max(lag, s.GetLagMs())
	}
	r.Note("highest_lag_ms", float64(lag))
	if h.name == "off" {
		r.Note("visible_ms", r.MaxVisible)
		r.Note("busiest_shard_over_mean", imbalance(seen[len(seen)/2], last))
		return r, nil
	}
	r.AtMost("busiest_node_cpu_over_median", c.metrics().BusiestOverMedian(halfway, "process_cpu_seconds_total"), 1.5)
	r.Note("width_at_start", float64(first.width))
	r.Note("width_at_end", float64(last.width))
	r.AtMost("spread_after_s", widened(seen, 2), 5)
	r.Note("settled_after_s", widened(seen, last.width))
	r.AtMost("visible_ms", r.MaxVisible, report.VisibleLimit)
	r.Note("busiest_shard_over_mean_at_first", imbalance(seen[len(seen)/10], seen[len(seen)/4]))
	r.AtMost("busiest_shard_over_mean", imbalance(seen[len(seen)/2], last), 2)
	r.Note("page_p99_ms_throughout", r.Series.Waits(h.page).P99)
	settled := r.Series[len(r.Series)/2:]
	r.AtMost("page_p99_ms", settled.Waits(h.page).P99, 25)
	r.Note("token_list_p99_ms", settled.Waits(report.TokenList).P99)
	return r, nil
}

// widened returns the seconds until the value was spread so widely, or else those of the whole run.
func widened(seen []sighting, width uint32) float64 {
	for _, s := range seen {
		if s.width >= width {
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
