package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
)

const (
	defaultRate = 10_000
	// The search for capacity ends when the rates that hold and fail are this close.
	precision = 1.06
	// It gives up below this rate.
	lowestRate = 100
	// Its runs are this long when it only serves another scenario.
	shortRun = 10 * time.Second
	// After a run that broke the limits, the store gets this long to work off its backlog.
	rest = 3 * time.Second
)

// Steady runs the mix at one rate.
func (r *Runner) Steady(ctx context.Context) (*report.Result, error) {
	return r.measure(ctx, r.even("steady", "", cmp.Or(r.Rate, defaultRate), r.Duration))
}

// ladder runs the mix at one rate after another.
type ladder struct {
	*Runner
	scenario string
	runs     []*report.Result
}

func (l *ladder) step(ctx context.Context, rate float64, length time.Duration) (*report.Result, error) {
	run, err := l.measure(ctx, l.even(l.scenario, fmt.Sprintf("%.0f", rate), rate, length))
	if err != nil {
		return nil, err
	}
	if l.runs = append(l.runs, run); len(run.Broken) > 0 && l.StartAt == 0 {
		sleepUntil(ctx, time.Now().Add(rest))
	}
	return run, nil
}

// Sweep runs the mix at each of several rates. The run that counts is the fastest within the limits.
func (r *Runner) Sweep(ctx context.Context) (*report.Result, error) {
	if len(r.Rates) == 0 {
		return nil, errors.New("sweep needs --rates")
	}
	l := &ladder{Runner: r, scenario: "sweep"}
	for _, rate := range r.Rates {
		_, err := l.step(ctx, rate, r.Duration)
		if errors.Is(err, errTooLate) && len(l.runs) > 0 {
			r.logf("the sweep ends before %.0f: %v", rate, err) // An overloaded run has overrun. What was measured still counts.
			break
		} else if err != nil {
			return nil, err
		}
	}
	return gather(fastest(l.runs), l.runs), nil
}

func fastest(runs []*report.Result) *report.Result {
	best := runs[0]
	for _, run := range runs {
		if run.Holds() && (!best.Holds() || run.Rate > best.Rate) {
			best = run
		}
	}
	return best
}

// FindCapacity doubles the rate until the limits break, and then closes in on
// the highest that holds. No rate is tried twice.
func (r *Runner) FindCapacity(ctx context.Context) (*report.Result, error) {
	return r.search(ctx, r.Duration, r.Hold)
}

func (r *Runner) search(ctx context.Context, length, hold time.Duration) (*report.Result, error) {
	if r.Part.Count > 1 {
		return nil, errors.New("parts cannot search for the capacity together: use sweep, and give other scenarios --capacity")
	}
	l := &ladder{Runner: r, scenario: "capacity"}
	var last *report.Result
	holds := func(rate float64, length time.Duration) (ok bool, err error) {
		if last, err = l.step(ctx, rate, length); err != nil {
			return false, err
		}
		return last.Holds(), nil
	}
	good, err := bisect(cmp.Or(r.Rate, defaultRate), func(rate float64) (bool, error) { return holds(rate, length) })
	if err != nil {
		return nil, err
	}
	counts := fastest(l.runs)
	for ok := hold == 0; !ok && good > 0; counts = last {
		if ok, err = holds(good, hold); err != nil {
			return nil, err
		} else if !ok {
			good = lower(good, 0.85)
		}
	}
	result := gather(counts, l.runs)
	result.Note("capacity_ops_per_s", good)
	return result, nil
}

// bisect returns the highest rate that it saw hold, or 0.
func bisect(rate float64, holds func(rate float64) (bool, error)) (good float64, err error) {
	for bad := math.Inf(1); rate > 0 && bad > good*precision; {
		ok, err := holds(rate)
		if err != nil {
			return 0, err
		}
		if ok {
			good = rate
		} else {
			bad = rate
		}
		switch {
		case math.IsInf(bad, 1):
			rate *= 2
		case good == 0:
			rate = lower(rate, 0.5)
		default:
			rate = math.Round((good + bad) / 2)
		}
	}
	return good, nil
}

func lower(rate, factor float64) float64 {
	if rate*factor < lowestRate {
		return 0
	}
	return math.Round(rate * factor)
}

// share returns --rate, or else a share of the capacity, which it finds if it was not given.
func (r *Runner) share(ctx context.Context, share float64) (float64, error) {
	if r.Rate > 0 {
		return r.Rate, nil
	}
	if r.Capacity == 0 {
		found, err := r.search(ctx, shortRun, 0)
		if err != nil {
			return 0, err
		}
		if !found.Holds() {
			return 0, fmt.Errorf("found no capacity: %s %v", found.Line(), found.WrongExamples)
		}
		r.Capacity = math.Round(found.Offered)
	}
	return share * r.Capacity, nil
}

func percent(part, whole int64) float64 { return 100 * float64(part) / float64(max(whole, 1)) }

// lookupP99 is the number that matters most.
func lookupP99(s report.Series) float64 {
	return max(s.Waits(report.Login).P99, s.Waits(report.List).P99)
}

func ratio(a, b float64) float64 { return a / max(b, 1e-9) }
