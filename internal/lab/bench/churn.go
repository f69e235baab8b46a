package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const (
	quarters = 4
	// waveSeconds is about how long a wave of flushes and compactions lasts.
	waveSeconds  = 10
	keptInterval = 5 * time.Second
	// At 5,000 writes a second a merchant is busy, but not hot.
	pileGap = 200 * time.Microsecond
)

// keptMetrics should level off: request ids after fifteen minutes, and the others sooner.
var keptMetrics = []string{"request_ids", "change_log_bytes", "log_segments", "index_intents"}

// Churn runs the mix for long, at half of the capacity, and compares its end
// with its beginning. Then it puts closed orders ahead of a merchant's open ones.
func (r *Runner) Churn(ctx context.Context, closed int64) (*report.Result, error) {
	rate, err := r.share(ctx, 0.5)
	if err != nil {
		return nil, err
	}
	t := r.even("churn", "", rate, r.Duration)
	var kept [quarters]map[string]float64
	if r.scrape != nil && r.Part.Index == 0 {
		t.during = func(ctx context.Context, start time.Time) error {
			kept = r.watchKept(ctx, start)
			return nil
		}
	}
	result, err := r.measureLong(ctx, t)
	if err != nil {
		return nil, err
	}
	for _, name := range keptMetrics {
		for i := 0; i < quarters && kept[i] != nil; i++ {
			result.Note(fmt.Sprintf("most_%s_in_quarter_%d", name, i+1), kept[i][name])
		}
	}
	if r.Part.Count > 1 || closed == 0 {
		return result, nil
	}

	// The quietest merchants have no history to step over yet. A burst may also get its merchant spread.
	result.Note("closed_orders_ahead", float64(closed))
	if err := r.pile(ctx, result, "", r.Size.Merchants, closed, pileGap); err != nil || r.Size.Merchants == 1 {
		return result, err
	}
	return result, r.pile(ctx, result, "burst_", r.Size.Merchants-1, closed, 0)
}

// measureLong also notes how a run changes over time, and what the engines write meanwhile.
func (r *Runner) measureLong(ctx context.Context, t trial) (*report.Result, error) {
	var before usage.Metrics
	if r.scrape != nil {
		before = r.scrape()
	}
	result, err := r.measure(ctx, t)
	if err != nil {
		return nil, err
	}
	churnFigures(result)
	if before != nil {
		after, operations := r.scrape(), result.Rate*(r.Warmup+r.Duration).Seconds()
		written := after.Since(before, "ledgerline_engine_written_bytes_total")
		result.Note("engine_bytes_per_op", ratio(written, operations))
		result.Note("tables_per_read", after.Sum("ledgerline_engine_read_amplification")/float64(len(after)))
	}
	return result, nil
}

// pile times a merchant's page before and after closed orders are put ahead of it.
func (r *Runner) pile(ctx context.Context, result *report.Result, name string, merchant, closed int64, gap time.Duration) error {
	var waits [2]report.Waits
	for i, orders := range []int64{2 * quillmart.PageRows, closed} {
		if err := r.generator.Pile(ctx, merchant, orders, i == 0, gap); err != nil {
			return err
		}
		sleepUntil(ctx, time.Now().Add(rest))
		waits[i] = r.generator.TimePage(merchant, rest)
	}
	result.Note(name+"clean_page_p50_ms", waits[0].P50)
	result.Note(name+"page_behind_closed_p50_ms", waits[1].P50)
	result.Note(name+"page_behind_closed_p99_ms", waits[1].P99)
	result.Note(name+"page_behind_closed_max_ms", waits[1].Max)
	result.AtMost(name+"page_behind_closed_ratio", ratio(waits[1].P50, waits[0].P50), 2)
	return nil
}

// watchKept returns the most that the cluster has kept of each thing, in each quarter of the run.
func (r *Runner) watchKept(ctx context.Context, start time.Time) (most [quarters]map[string]float64) {
	for at := keptInterval; at < r.Duration && sleepUntil(ctx, start.Add(at)); at += keptInterval {
		quarter, metrics := at*quarters/r.Duration, r.scrape()
		if most[quarter] == nil {
			most[quarter] = map[string]float64{}
		}
		for _, name := range keptMetrics {
			most[quarter][name] = max(most[quarter][name], metrics.Sum("ledgerline_"+name))
		}
	}
	return most
}

func churnFigures(r *report.Result) {
	n := len(r.Series)
	minute := max(1, min(60, n/2))
	first, last := r.Series.Cut(0, minute), r.Series.Cut(n-minute, n)
	r.Note("first_minute_lookup_p99_ms", lookupP99(first))
	r.Note("last_minute_lookup_p99_ms", lookupP99(last))
	r.AtMost("lookup_p99_ratio", ratio(lookupP99(last), lookupP99(first)), 1.5)
	r.AtMost("write_p99_ratio", ratio(last.Waits(report.Writes...).P99, first.Waits(report.Writes...).P99), 1.5)
	var lookups, writes float64
	for at := 0; at < n; at += waveSeconds {
		wave := r.Series.Cut(at, min(at+waveSeconds, n))
		lookups, writes = max(lookups, lookupP99(wave)), max(writes, wave.Waits(report.Writes...).P99)
	}
	r.AtMost("worst_10s_lookup_p99_ratio", ratio(lookups, lookupP99(r.Series)), 2)
	r.AtMost("worst_10s_write_p99_ratio", ratio(writes, r.Series.Waits(report.Writes...).P99), 2)
	for _, at := range []struct {
		name   string
		second int
	}{{"first_minute", minute - 1}, {"halfway", n / 2}, {"end", n - 1}} {
		r.Note(at.name+"_memory_mib", float64(r.Series[at.second].ServerRSS>>20))
		r.Note(at.name+"_disk_mib", float64(r.Series[at.second].ServerDisk>>20))
	}
}
