package bench

import (
	"github.com/ledgerline/ledgerline/internal/sys/ftrace"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
)

const (
	// So many seconds after a fault are reported.
	aftermath = 10
	// Who leads what is noted this long before it.
	notice = 2 * time.Second

	fetchesMetric = "ledgerline_index_fetches_total"
)

// A client writes, and at once queries with its token.
var tokenHolders = traffic.Mix{report.Create: 1, report.Close: 1, report.TokenList: 2}

// withTokenHolders has each holder write and query once a second, or less often if that would be over half of the load.
func withTokenHolders(mix traffic.Mix, holders int, rate float64) traffic.Mix {
	return mix.Blend(tokenHolders, min(2*float64(holders)/rate, 0.5))
}

// Failure describes the scenario failover.
type Failure struct {
	// Faults are "kill", "freeze" and "stop" (by SIGTERM), one run for each. They need a cluster of our own.
	Faults []string
	// Lost names the nodes that somebody else takes from a cluster of theirs.
	Lost []string
	// At counts from the start of the measured time.
	At time.Duration
	// Away is how long the node stays away. If it is 0, the node returns after the run.
	Away time.Duration
	// Each token holder writes and queries once a second, or less often if that would be over half of the load.
	TokenHolders int
}

// Failover takes away a node under 60% of the capacity. The run that counts is the worst.
func (c *Cluster) Failover(ctx context.Context, f Failure) (*report.Result, error) {
	if f.At <= notice || f.At%time.Second != 0 || f.At+aftermath*time.Second > c.Duration {
		return nil, fmt.Errorf("--fault-at must be whole seconds, over %v, and leave %d s of --duration", notice, aftermath)
	}
	if f.Away != 0 && (f.Away < aftermath*time.Second || f.Away%time.Second != 0 || f.At+f.Away+aftermath*time.Second > c.Duration) {
		return nil, fmt.Errorf("--away must be 0, or whole seconds from %d on that leave %[1]d s of --duration after the return", aftermath)
	}
	if (c.local == nil) != (len(f.Lost) > 0) {
		return nil, errors.New("--addr and --lost go together: name the nodes that you will take away, --fault-at after --start-at")
	}
	rate, err := c.share(ctx, 0.6)
	if err != nil {
		return nil, err
	}
	if c.local == nil {
		return c.failOnce(ctx, f, "", rate)
	}
	var runs []*report.Result
	for _, fault := range f.Faults {
		if !slices.Contains([]string{"kill", "freeze", "stop"}, fault) {
			return nil, fmt.Errorf("the faults are kill, freeze and stop, not %q", fault)
		}
		run, err := c.failOnce(ctx, f, fault, rate)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	if len(runs) == 0 {
		return nil, errors.New("--faults is empty")
	}
	worst := slices.MaxFunc(runs, func(a, b *report.Result) int { return int(1000 * (lookupP99(a.Series) - lookupP99(b.Series))) })
	return gather(worst, runs), nil
}

func (c *Cluster) failOnce(ctx context.Context, f Failure, fault string, rate float64) (*report.Result, error) {
	apart, victim := &bystanders{}, -1
	var fetches [2]float64 // per second, before and after
	t := c.even("failover", fault, rate, c.Duration)
	t.mix, t.bystanders = withTokenHolders(c.Mix, f.TokenHolders, rate), apart
	t.during = func(ctx context.Context, start time.Time) error {
		at, lost, first := start.Add(f.At), f.Lost, c.metrics()
		if c.local != nil {
			victim = c.busiest(ctx, at.Add(-notice))
			lost = []string{c.local.Nodes()[victim].Name}
		}
		c.logf("%v to be lost at %s", lost, at.Format("15:04:05.000"))
		sleepUntil(ctx, at.Add(-notice))
		if err := apart.learn(ctx, c, lost); err != nil {
			return err
		}
		before, since := c.metrics(), time.Now()
		fetches[0] = before.Since(first, fetchesMetric) / since.Sub(start).Seconds()
		sleepUntil(ctx, at)
		for ftrace.Variant() != "" {
			next := time.Unix((time.Now().Unix()/ftrace.Period+1)*ftrace.Period, 2e8)
			if next.After(start.Add(c.Duration-time.Second)) || !sleepUntil(ctx, next) {
				return nil
			}
			ftrace.P("VARIANT %s", ftrace.Variant())
			c.local.Freeze(victim)
			time.Sleep(400 * time.Millisecond)
			c.local.Thaw(victim)
		}
		switch fault {
		case "kill":
			c.local.Kill(victim)
		case "freeze":
			c.local.Freeze(victim)
		case "stop":
			c.local.Terminate(victim)
		}
		sleepUntil(ctx, at.Add(aftermath*time.Second))
		took := time.Since(since).Seconds()
		fetches[1] = c.metrics().Since(before, fetchesMetric) / took
		if f.Away == 0 || !sleepUntil(ctx, at.Add(f.Away)) {
			return nil
		}
		return c.bringBack(fault, victim)
	}
	result, err := c.measure(ctx, t)
	if err != nil {
		return nil, err
	}
	result.EventAt = inSeconds(f.At)
	if f.Away != 0 {
		result.ReturnAt = inSeconds(f.At + f.Away)
	}
	failoverFigures(result)
	result.Note("token_queries_per_s", float64(result.Ops[report.TokenList.String()].Count)/c.Duration.Seconds())
	result.Note("fetches_per_s_before", fetches[0])
	result.Note("fetches_per_s_after", fetches[1])
	printFailover(result, c.Log)

	if c.local == nil {
		return result, nil
	}
	if f.Away == 0 {
		err = c.bringBack(fault, victim)
	}
	c.calm(ctx)
	return result, err
}

func (c *Cluster) bringBack(fault string, victim int) error {
	switch fault {
	case "kill", "stop":
		return c.local.Restart(victim)
	case "freeze":
		c.local.Thaw(victim)
	}
	return nil
}

// busiest returns the node that uses the most CPU from now until then.
func (c *Cluster) busiest(ctx context.Context, until time.Time) int {
	nodes := c.local.Nodes()
	used := make([]float64, len(nodes))
	for i, node := range nodes {
		used[i] = -usage.CPU(node.PID)
	}
	sleepUntil(ctx, until)
	for i, node := range nodes {
		used[i] += usage.CPU(node.PID)
	}
	return slices.Index(used, slices.Max(used))
}

func failoverFigures(r *report.Result) {
	next := r.Series.Cut(r.EventAt, r.EventAt+aftermath)
	for _, kind := range report.Lookups {
		r.AtMost(kind.String()+"_p99_ms", next.Waits(kind).P99, 25)
	}
	r.AtMost("slowest_token_holder_ms", next.Waits(report.TokenOutcome).Max, 2000)
	var apart, slow float64
	for _, kind := range []report.Kind{report.LoginApart, report.ListApart, report.TokenListApart} {
		apart = max(apart, next.Waits(kind).P99)
	}
	r.AtMost("uninvolved_lookup_p99_ms", apart, 20)
	for kind := range report.Operations {
		w := next.Waits(kind)
		slow = max(slow, percent(w.Over(250*time.Millisecond), w.Count))
	}
	r.Note("failed_or_over_250ms_percent", slow)
	r.Note("slowest_lookup_ms", next.Waits(report.Lookups...).Max)
	r.Note("slowest_write_ms", next.Waits(report.Writes...).Max)

	// The last seconds before the fault are left out, since the nodes are questioned in them.
	calm := r.Series.Cut(0, r.EventAt-inSeconds(notice))
	r.Note("calm_lookup_p99_ms", lookupP99(calm))
	judgeAftermath(r, "", calm, r.Series.Cut(r.EventAt, cmp.Or(r.ReturnAt, len(r.Series))))
	if r.ReturnAt != 0 {
		judgeAftermath(r, "return_", calm, r.Series.Cut(r.ReturnAt, len(r.Series)))
	}
}

// judgeAftermath takes the seconds from one event to the next, or to the end.
func judgeAftermath(r *report.Result, prefix string, calm, after report.Series) {
	next := after.Cut(0, aftermath)
	r.AtMost(prefix+"lookup_p99_times_calm", timesCalm(next, calm, report.Lookups), 2)
	r.AtMost(prefix+"worst_second_p99_ms", next.WorstP99(report.Lookups...), 100)
	r.AtMost(prefix+"limits_hold_again_after_s", float64(after.Recovery()), 3)
}

func printFailover(r *report.Result, out io.Writer) {
	r.PrintSeconds(out, r.EventAt-1, r.EventAt+aftermath,
		report.Login, report.List, report.TokenList, report.Create, report.Close, report.LoginApart, report.ListApart)
	if r.ReturnAt != 0 {
		fmt.Fprintln(out, "the node returns:")
		back := *r
		back.EventAt = r.ReturnAt
		back.PrintSeconds(out, r.ReturnAt-1, r.ReturnAt+aftermath, report.Main...)
	}
}
