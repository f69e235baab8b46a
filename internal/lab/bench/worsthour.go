package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
)

// Hour describes the scenario worst-hour. Its times count from the start of the measured time.
type Hour struct {
	BuildAt time.Duration
	// Dying names the nodes that somebody else kills at DeathAt.
	Dying   []string
	DeathAt time.Duration
}

// WorstHour runs the mix on somebody else's cluster while by_status is built, and a node dies whose latest tokens
// are all held. The audit waits for the build, should that outlast the load.
func (c *Cluster) WorstHour(ctx context.Context, h Hour) (*report.Result, error) {
	const lead = notice + traffic.HoldTime
	switch after := traffic.HoldTime + c.Timeout; {
	case len(h.Dying) == 0:
		return nil, errors.New("with --addr, worst-hour needs in --lost the node that you will kill at --fault-at")
	case h.DeathAt < lead || h.DeathAt%time.Second != 0 || h.DeathAt+after > c.Duration:
		return nil, fmt.Errorf("--fault-at must be whole seconds from %v on, and leave %v of --duration", lead, after)
	case h.BuildAt < 0 || h.BuildAt >= c.Duration:
		return nil, errors.New("--build-at must be within --duration")
	}
	// The build has the whole scenario's context, and not the load's.
	builder, building := errgroup.WithContext(ctx)
	building, cancel := context.WithCancel(building)
	defer cancel()
	var buildTime time.Duration
	apart := &bystanders{}
	t := c.even("worst-hour", "", c.Rate, c.Duration)
	t.dying, t.deathAt = apart.ledOrder, h.DeathAt
	t.during = func(loading context.Context, start time.Time) error {
		builder.Go(func() error {
			began := start.Add(h.BuildAt)
			sleepUntil(building, began)
			err := c.shop.Build(building, c.Layout.StatusIndex())
			buildTime = time.Since(began)
			c.logf("the build ended after %.1f s (error: %v)", buildTime.Seconds(), err)
			return err
		})
		sleepUntil(loading, start.Add(h.DeathAt-lead))
		if err := apart.learn(loading, c, h.Dying); err != nil {
			c.logf("no token will be held: %v", err) // The figures say so, and the rest of the run still counts.
		}
		return nil
	}
	result, err := c.measure(ctx, t)
	if err != nil {
		cancel()
		return nil, errors.Join(err, builder.Wait())
	}
	// If the build has failed, so will the audit, but the figures of the run are saved first.
	if c.byStatus = true; builder.Wait() != nil {
		buildTime = forever
	}
	c.sharesAudit = c.Part.Count > 1
	result.Faults = []int{inSeconds(h.DeathAt)}
	result.Summarize()
	result.AtMost(buildFigure, buildTime.Seconds(), (c.Duration - h.BuildAt).Seconds())
	hourFigures(result)
	return result, nil
}

// buildFigure is the one figure that does not follow from the seconds.
const buildFigure = "build_s"

func hourFigures(r *report.Result) {
	judged, held := r.Judged(), r.Series.Waits(report.HeldToken)
	r.Note("judged_lookup_p99_ms", lookupP99(judged))
	r.Note("judged_floor_p99_ms", judged.Waits(report.Floor).Answered().P99)
	r.Note("judged_errors", float64(judged.Errors()))
	r.Note("errors_just_after_faults", float64(r.Series.Errors()-judged.Errors()))
	r.AtLeast("tokens_held", float64(held.Count), 2000)
	r.Note("held_tokens_failed", float64(held.Errors))
	r.Note("slowest_held_token_ms", held.Answered().Max)
	r.AtMost("visible_ms", r.MaxVisible, report.VisibleLimit)
}
