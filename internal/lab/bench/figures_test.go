package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
)

// seriesOf makes a run in which all waits are 1 ms, but for one kind's in some seconds. A wait of 0 is an error.
func seriesOf(seconds int, kind report.Kind, millis map[int]time.Duration) (s report.Series) {
	recorder := report.NewRecorder(seconds)
	for second := range seconds {
		from := time.Duration(second) * time.Second
		for each := range report.Operations {
			wait, odd := millis[second]
			if !odd || each != kind {
				wait = 1
			}
			recorder.Record(each, from, from+wait*time.Millisecond, wait == 0)
		}
		s = append(s, recorder.Pack(second))
	}
	return s
}

func expectMissed(t *testing.T, r *report.Result, want ...string) {
	t.Helper()
	var got []string
	for _, f := range r.Figures {
		if f.Missed {
			got = append(got, f.Name)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("missed %v, want %v", got, want)
	}
}

func TestSlowIsJudgedFromTwoSecondsOnAndThroughRecovery(t *testing.T) {
	judge := func(kind report.Kind, millis map[int]time.Duration) *report.Result {
		r := &report.Result{Series: seriesOf(12, kind, millis), EventAt: 3, Episodes: []report.Episode{{Name: "cut", From: 3, Cured: 8, To: 12}}}
		slowFigures(r)
		return r
	}
	expectMissed(t, judge(report.Login, map[int]time.Duration{3: 90, 4: 90}))
	expectMissed(t, judge(report.Login, map[int]time.Duration{5: 3}), "cut_lookup_p99_times_calm", "goals_missed")
	expectMissed(t, judge(report.Signup, map[int]time.Duration{11: 0}), "cut_recovery_write_p99_times_calm", "cut_failed_requests", "goals_missed")
}

func TestFailoverJudgesTheLossAndTheReturnApart(t *testing.T) {
	judge := func(millis map[int]time.Duration) *report.Result {
		r := &report.Result{Series: seriesOf(35, report.List, millis), EventAt: 5, ReturnAt: 20}
		failoverFigures(r)
		return r
	}
	expectMissed(t, judge(nil))
	expectMissed(t, judge(map[int]time.Duration{5: 3}), "lookup_p99_times_calm")
	expectMissed(t, judge(map[int]time.Duration{23: 120}),
		"return_lookup_p99_times_calm", "return_worst_second_p99_ms", "return_limits_hold_again_after_s")
}
