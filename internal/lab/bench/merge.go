package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
)

// The scenarios whose figures follow from the seconds alone.
var figures = map[string]func(*report.Result){
	"failover": failoverFigures, "slow": slowFigures, "overload": overloadFigures, "churn": churnFigures,
	"worst-hour": hourFigures,
}

// Merge joins the files that the parts of a run wrote, and prints and saves the result.
// Faults has the times, in seconds since 1970, of faults that the parts were not told of.
func Merge(paths []string, faults []int64, out io.Writer, json string, seconds bool) (*report.Result, error) {
	var parts []*report.Result
	for _, path := range paths {
		part, err := report.Read(path)
		if err != nil {
			return nil, err
		}
		for _, at := range faults {
			if at -= part.Start; at < 0 || at >= int64(len(part.Series)) || len(part.Runs) > 0 {
				return nil, fmt.Errorf("%s must be of one run, within which all of --faults-at lie", path)
			}
			part.Faults = append(part.Faults, int(at))
		}
		parts = append(parts, part)
	}
	result, err := merge(parts)
	if err != nil {
		return nil, err
	}
	switch {
	case seconds:
		result.PrintTimeline(out)
	case result.Scenario == "failover":
		printFailover(result, out)
	case result.Scenario == "slow":
		printSlow(result, out)
	}
	return result, publish(result, out, json, false)
}

func merge(parts []*report.Result) (*report.Result, error) {
	if len(parts[0].Runs) == 0 {
		result, err := report.Merge(parts)
		if err == nil && figures[result.Scenario] != nil {
			result.Figures = slices.DeleteFunc(parts[0].Figures, func(f report.Figure) bool { return f.Name != buildFigure })
			figures[result.Scenario](result)
		}
		return result, err
	}
	var runs []*report.Result
	for i := range parts[0].Runs {
		var same []*report.Result
		for _, part := range parts {
			if len(part.Runs) != len(parts[0].Runs) {
				return nil, errors.New("the results differ in their number of runs")
			}
			same = append(same, part.Runs[i])
		}
		run, err := merge(same)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	// Only the parts themselves have what their audits found.
	result := gather(fastest(runs), runs)
	result.WrongAnswers, result.WrongByKind, result.WrongExamples = 0, nil, nil
	result.Seed, result.Settings, result.Audited = parts[0].Seed, parts[0].Settings, true
	for _, part := range parts {
		result.AddWrong(part.WrongByKind, part.WrongExamples)
		result.Audited = result.Audited && part.Audited
	}
	return result, nil
}
