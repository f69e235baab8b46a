package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/illness"
	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
)

// The cluster has so many seconds to notice an illness, before its waits are judged.
const grace = 2

// Sickness describes the scenario slow. Each illness lasts for the Duration of the Options.
type Sickness struct {
	// Illnesses come one after another. In somebody else's cluster they are only names, and that person causes them.
	Illnesses []string
	// Calm comes before the first, and Recovery after each.
	Calm, Recovery time.Duration
}

// RunSlow is Run for the scenario slow, which must prepare before the nodes start.
// It may run this process's command line again, in a network namespace.
func RunSlow(ctx context.Context, options Options, where ClusterOptions, s Sickness, out, log io.Writer) error {
	if s.Calm < time.Second || s.Recovery < 0 || s.Calm%time.Second != 0 || s.Recovery%time.Second != 0 || options.Duration <= grace*time.Second {
		return fmt.Errorf("--calm and --recovery must be whole seconds, and --duration over %d s", grace)
	}
	var injector *illness.Injector
	if len(where.Addresses) == 0 {
		err := illness.Check(s.Illnesses)
		if err != nil {
			return err
		}
		if illness.OfNetwork(s.Illnesses) && !illness.Isolated() {
			return illness.Isolate(ctx)
		}
		injector, err = illness.New(s.Illnesses, max(where.Nodes, 1))
		if err != nil {
			return err
		}
		defer injector.Close()
		where.beforeStart = injector.BeforeStart
	}
	return Run(ctx, options, where, out, log, func(c *Cluster, ctx context.Context) (*report.Result, error) {
		return c.slow(ctx, s, injector)
	})
}

func (c *Cluster) slow(ctx context.Context, s Sickness, injector *illness.Injector) (*report.Result, error) {
	if len(s.Illnesses) == 0 {
		return nil, errors.New("--illness is empty")
	}
	rate, err := c.share(ctx, 0.6)
	if err != nil {
		return nil, err
	}
	var episodes []report.Episode
	length := s.Calm
	for _, name := range s.Illnesses {
		cured := length + c.Duration
		episodes = append(episodes, report.Episode{Name: name, From: inSeconds(length), Cured: inSeconds(cured), To: inSeconds(cured + s.Recovery)})
		length = cured + s.Recovery
	}
	t := c.even("slow", "", rate, length)
	t.during = func(ctx context.Context, start time.Time) error {
		at := func(second int) time.Time { return start.Add(time.Duration(second) * time.Second) }
		for _, e := range episodes {
			c.logf("%s from %s to %s", e.Name, at(e.From).Format(time.TimeOnly), at(e.Cured).Format(time.TimeOnly))
		}
		for _, e := range episodes {
			if injector == nil || !sleepUntil(ctx, at(e.From)) {
				break
			}
			if err := c.sicken(ctx, injector, e.Name, at(e.Cured)); err != nil {
				return err
			}
		}
		return nil
	}
	result, err := c.measure(ctx, t)
	if err != nil {
		return nil, err
	}
	result.EventAt, result.Episodes = episodes[0].From, episodes
	slowFigures(result)
	printSlow(result, c.Log)
	return result, nil
}

func inSeconds(d time.Duration) int { return int(d / time.Second) }

func (c *Cluster) sicken(ctx context.Context, injector *illness.Injector, name string, until time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	victim := illness.Victim(name, len(c.local.Nodes()))
	node := c.local.Nodes()[victim]
	struck, err := injector.Inflict(ctx, name, c.patient(victim))
	if err != nil {
		return fmt.Errorf("illness %s at %s: %w", name, node.Name, err)
	}
	c.logf("%s at %s is over; it met %d packets, syncs or turns", name, node.Name, struck)
	return nil
}

func (c *Cluster) patient(number int) illness.Node {
	node := c.local.Nodes()[number]
	return illness.Node{Number: number, PID: node.PID, Addresses: []string{node.GRPC, node.HTTP}}
}

// slowFigures judges each illness and its recovery apart, so that good seconds of one cannot hide the other.
func slowFigures(r *report.Result) {
	calm := r.Series.Cut(0, r.EventAt)
	r.Note("calm_lookup_p99_ms", lookupP99(calm))
	r.Note("calm_write_p99_ms", calm.Waits(report.Writes...).P99)
	r.AtMost("calm_limits_broken", float64(len(calm.Broken())), 0)
	for _, e := range r.Episodes {
		ill, recovery := r.Series.Cut(e.From+grace, e.Cured), r.Series.Cut(e.Cured, e.To)
		judged := r.Series.Cut(e.From+grace, e.To)
		r.AtMost(e.Name+"_lookup_p99_times_calm", timesCalm(ill, calm, report.Lookups), 2)
		r.AtMost(e.Name+"_write_p99_times_calm", timesCalm(ill, calm, report.Writes), 2)
		r.AtMost(e.Name+"_recovery_lookup_p99_times_calm", timesCalm(recovery, calm, report.Lookups), 2)
		r.AtMost(e.Name+"_recovery_write_p99_times_calm", timesCalm(recovery, calm, report.Writes), 2)
		r.AtMost(e.Name+"_failed_requests", float64(judged.Errors()), 0)
		r.Note(e.Name+"_failed_requests_at_onset", float64(r.Series.Cut(e.From, e.From+grace).Errors()))
		r.Note(e.Name+"_worst_second_lookup_p99_ms", judged.WorstP99(report.Lookups...))
	}
	r.AtMost("goals_missed", float64(r.Missed()), 0)
}

// timesCalm compares each kind's p99 with its own calm one, and returns the highest ratio.
func timesCalm(s, calm report.Series, kinds []report.Kind) (worst float64) {
	for _, kind := range kinds {
		if before := calm.Waits(kind); before.Count > 0 {
			worst = max(worst, ratio(s.Waits(kind).P99, before.P99))
		}
	}
	return worst
}

func printSlow(r *report.Result, out io.Writer) {
	for _, e := range r.Episodes {
		fmt.Fprintf(out, "%s, cured at +%d:\n", e.Name, e.Cured-e.From)
		episode := *r
		episode.EventAt = e.From
		episode.PrintSeconds(out, e.From-1, e.To, report.Main...)
	}
}
