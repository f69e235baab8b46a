package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// longestReshard bounds one run of the scenario.
const longestReshard = 2 * time.Hour

// Reshardable names what the scenario reshards unless it is told otherwise.
var Reshardable = []string{quillmart.Orders, quillmart.OpenByMerchant, quillmart.ByEmail}

// resharder is a table or an index.
type resharder interface {
	Reshard(ctx context.Context, shards int) error
	AwaitResharded(ctx context.Context, watch func(float64)) error
}

// Reshard runs the mix at 60% of the capacity: calmly, and then while each of some tables and indexes goes to twice
// its shards and back. Each of those is a run of its own, so that a long and easy one cannot hide a short and hard one.
func (c *Cluster) Reshard(ctx context.Context, names []string) (*report.Result, error) {
	if c.Part.Count > 1 || len(names) == 0 {
		return nil, errors.New("this scenario has one generator, and needs something to reshard; with several, run steady and reshard by hand")
	}
	rate, err := c.share(ctx, 0.6)
	if err != nil {
		return nil, err
	}
	c.awaitCompactions(ctx)
	calm, err := c.measure(ctx, c.even("reshard", "calm", rate, c.Duration))
	if err != nil {
		return nil, err
	}
	runs := []*report.Result{calm}
	for _, name := range names {
		subject, shards, err := c.reshardable(ctx, name)
		if err != nil {
			return nil, err
		}
		for _, to := range []int{2 * shards, shards} {
			run, err := c.reshardUnder(ctx, fmt.Sprint(name, "_to_", to), rate, subject, to)
			if err != nil {
				return nil, err
			}
			runs = append(runs, run)
		}
	}
	return judgeReshards(runs), nil
}

// reshardable finds one of the shop's tables or indexes, and how many shards it has.
func (c *Cluster) reshardable(ctx context.Context, name string) (resharder, int, error) {
	whole, err := c.client.Catalog(ctx)
	if err != nil {
		return nil, 0, err
	}
	for _, t := range new(topology.View).Apply(whole).Tables() {
		if t.Name == name {
			return c.client.Table(name), len(t.Ranges), nil
		}
		if x := topology.IndexNamed(t, name); x != nil && (t.Name == quillmart.Orders || t.Name == quillmart.Accounts) {
			return c.client.Table(t.Name).Index(name), len(x.Ranges), nil
		}
	}
	return nil, 0, fmt.Errorf("there is no table or index named %q", name)
}

func (c *Cluster) reshardUnder(ctx context.Context, name string, rate float64, subject resharder, shards int) (*report.Result, error) {
	t := c.even("reshard", name, rate, longestReshard)
	t.untilDone = true
	t.during = func(ctx context.Context, _ time.Time) error {
		if err := subject.Reshard(ctx, shards); err != nil {
			return err
		}
		return subject.AwaitResharded(ctx, nil)
	}
	return c.measure(ctx, t)
}

// judgeReshards compares the runs with the first, which is calm. The one with the slowest lookups counts.
func judgeReshards(runs []*report.Result) *report.Result {
	worst, failed, visible := runs[1], 0.0, 0.0
	for _, run := range runs[1:] {
		if lookupP99(run.Series) > lookupP99(worst.Series) {
			worst = run
		}
		for _, count := range run.ErrorsByCode {
			failed += float64(count)
		}
		visible = max(visible, run.MaxVisible)
	}
	result, calm := gather(worst, runs), lookupP99(runs[0].Series)
	result.AtMost("failed_requests", failed, 0)
	result.Note("lookup_p99_calm_ms", calm)
	result.AtMost("lookup_p99_ratio", ratio(lookupP99(worst.Series), calm), 2)
	result.AtMost("longest_until_visible_ms", visible, report.VisibleLimit)
	for _, run := range runs[1:] {
		result.Note(run.Name+"_seconds", float64(len(run.Series)))
		result.Note(run.Name+"_lookup_p99_ratio", ratio(lookupP99(run.Series), calm))
	}
	return result
}
