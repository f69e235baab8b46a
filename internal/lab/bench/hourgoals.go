package bench

import (
	"math"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
)

// The goals of the worst hour on one machine, beside the usual limits.
const (
	hourFailedPercent = 0.001
	hourSlowestMillis = 100
	hourRowsPerSecond = 200_000
	hourMovesPerFault = 2
)

// hourFindings are what the seconds of a run do not show.
type hourFindings struct {
	rowsPerSecond         float64
	buildTime             time.Duration
	slowTurns, packetsCut int64
	killedTopLeader       bool
}

// judge excuses no second, unlike the worst hour on somebody else's cluster.
func (f hourFindings) judge(r *report.Result) {
	all, stages := r.Series, r.Stages
	after := func(stage int) report.Series { return all.Cut(stages[stage].From, stages[stage].From+aftermath) }
	var calls int64
	for _, w := range r.Ops {
		calls += w.Count
	}
	held := all.Waits(report.HeldToken)
	r.AtMost("failed_percent", percent(all.Errors()+held.Errors, calls+held.Count), hourFailedPercent)
	r.AtMost("token_holders_failed", float64(all.Waits(report.TokenList).Errors+held.Errors), 0)
	r.AtMost("lookup_p99_ms", lookupP99(all), report.LookupLimit)
	for _, stage := range []int{stageFreeze, stageSlow, stageKill, stageReturn, stageCut, stageHeal} {
		r.AtMost(stages[stage].Name+"_lookup_p99_ms", lookupP99(after(stage)), report.LookupLimit)
	}
	for _, stage := range []int{stageFreeze, stageKill} {
		r.AtMost(stages[stage].Name+"_slowest_lookup_ms", after(stage).Waits(report.Login, report.List).Max, hourSlowestMillis)
	}
	r.AtMost("visible_ms", all.Waits(report.Visible).Max, report.VisibleLimit)
	if probes := all.Waits(report.StatusVisible); probes.Count > 0 {
		r.AtMost("by_status_visible_ms", probes.Max, report.VisibleLimit)
	} else {
		r.AtLeast("by_status_probes", 0, 1) // It was not ready while the load ran.
	}
	r.AtLeast("build_rows_per_s", f.rowsPerSecond, hourRowsPerSecond)
	began, writeP99 := stages[stageBuild].From, 0.0
	for _, kind := range report.Writes {
		writeP99 = max(writeP99, all.Cut(began, began+int(math.Ceil(f.buildTime.Seconds()))).Waits(kind).P99)
	}
	r.AtMost("build_write_p99_ms", writeP99, report.WriteLimit)
	// A fault lasts until the next, so the moves of a return count with those of its loss.
	faults := []int{stageFreeze, stageSlow, stageKill, stageCut, len(stages)}
	for i, stage := range faults[:len(faults)-1] {
		r.AtMost(stages[stage].Name+"_most_moves_of_a_leader", float64(report.MostMoves(stages[stage:faults[i+1]])), hourMovesPerFault)
	}

	r.Note(buildFigure, f.buildTime.Seconds())
	r.Note("tokens_held", float64(held.Count))
	r.Note("slow_node_stops", float64(f.slowTurns))
	r.Note("packets_cut", float64(f.packetsCut))
	if !f.killedTopLeader {
		r.AtLeast("top_leaders_killed", 0, 1)
	}
	r.AtMost("goals_missed", float64(r.Missed()), 0)
}
