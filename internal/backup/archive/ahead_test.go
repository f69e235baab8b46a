package archive

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func TestNoMomentIsRestoredAtWhichCommitTimesWereAhead(t *testing.T) {
	const s = 1e6
	m := &Manifest{}
	// Each cut has its time, how far that is beyond the agreed time, and the time of the backup's machine.
	for _, cut := range [][3]int64{
		{10, 0, 10}, {20, 0, 20},
		{1030, 1000, 30}, {1031, 500, 531}, {1040, 0, 1040}, // The nodes' clocks jump, and the true time catches up.
		{2000, 0, 2000}, {2100, 90, 2100}, {2200, 90, 2200}, // All machines were off for a while.
		{3210, 1090, 3210}, {3211, 1080, 2221}, // The backup's clock jumps too, and is set right.
	} {
		m.NoteAhead(cut[0]*s, cut[1]*s, time.Unix(cut[2], 0))
		m.ThroughUs = cut[0] * s
	}
	for at, ahead := range map[int64]int64{15: 0, 20: 0, 21: 1, 600: 580, 1031: 1011, 1040: 0, 1500: 0, 2050: 0, 2150: 0, 2200: 0, 2215: 15} {
		if err := m.CheckAhead(at * s); (err != nil) != (ahead > 0) || m.MayBeAheadUs(at*s) != ahead*s {
			t.Errorf("the moment %d may be %d us ahead, and gets %v", at, m.MayBeAheadUs(at*s), err)
		}
	}
	if err := m.CheckAhead(m.ThroughUs); err != nil || m.MayBeAheadUs(m.ThroughUs) != 990*s || len(m.Fast) != 2 {
		t.Errorf("with the spans %v the last cut gets %v", m.Fast, err)
	}
}

func TestOnlyAStepBackThatUndoesAJumpMakesMomentsFast(t *testing.T) {
	const s = 1e6
	for name, c := range map[string]struct {
		steps [][2]int64 // from and to, in seconds
		want  []Span
	}{
		"a jump that is set right":         {[][2]int64{{2000, 2600}, {2700, 2100}}, []Span{{2000 * s, 2700 * s}}},
		"a power cut meanwhile":            {[][2]int64{{2000, 2600}, {2610, 2640}, {2700, 2100}}, []Span{{2000 * s, 2700 * s}}},
		"a jump in two steps":              {[][2]int64{{2000, 2300}, {2310, 2610}, {2700, 2100}}, []Span{{2000 * s, 2700 * s}}},
		"a small step, and a large one":    {[][2]int64{{2000, 2080}, {2200, 2600}, {2700, 2220}}, []Span{{2000 * s, 2700 * s}}},
		"set right in two steps":           {[][2]int64{{2000, 2400}, {2500, 2300}, {2350, 2150}}, []Span{{2000 * s, 2500 * s}}},
		"a power cut long before":          {[][2]int64{{1100, 1130}, {2000, 2597}, {2700, 2100}}, []Span{{2000 * s, 2700 * s}}},
		"a correction that overshoots":     {[][2]int64{{2000, 2400}, {2500, 1900}, {1950, 2150}}, []Span{{2000 * s, 2500 * s}}},
		"a jump beyond the cut":            {[][2]int64{{2000, 9000}, {9100, 2100}}, []Span{{2000 * s, 5000 * s}}},
		"a jump before the backup":         {[][2]int64{{100, 700}, {800, 200}}, nil},
		"a power cut, and a step back":     {[][2]int64{{1100, 1400}, {3000, 2980}}, nil},
		"clocks that are slow for a while": {[][2]int64{{2000, 1400}, {1500, 2100}}, nil},
	} {
		m := &Manifest{Copies: []*Copy{{FromUs: 1000 * s}}}
		var steps []*api.ClockStep
		for _, step := range c.steps {
			steps = append(steps, &api.ClockStep{FromMs: step[0] * 1000, ToMs: step[1] * 1000})
		}
		m.NoteSteps(5000*s, steps)
		if m.NoteSteps(5000*s, steps); !slices.Equal(m.Fast, c.want) {
			t.Errorf("after %s the fast spans are %v", name, m.Fast)
		}
	}
}

// The catalog logged the time at the jump of 20 s, and takes it to have gone on for the most that it can have, a minute.
func TestAStepBackThatNoLeaderSawUndoesASmallJump(t *testing.T) {
	const s = 1e6
	m := &Manifest{Copies: []*Copy{{FromUs: 1000 * s}}}
	m.NoteSteps(5000*s, []*api.ClockStep{{FromMs: 2000e3, ToMs: 2020e3}, {FromMs: 2080e3, ToMs: 2007e3, UnsureMs: 60e3}})
	if !slices.Equal(m.Fast, []Span{{2000 * s, 2080 * s}}) {
		t.Errorf("the fast spans are %v", m.Fast)
	}
}

func TestAStepBackWithoutAJumpMakesMomentsFastOnlyIfItHasSetTheClocksRight(t *testing.T) {
	const s = 1e6
	for name, c := range map[string]struct {
		steps  [][2]int64 // from and to, in seconds
		behind time.Duration
		want   []Span
	}{
		"clocks that began fast":           {[][2]int64{{2600, 2000}}, 0, []Span{{2000 * s, 2600 * s}}},
		"a power cut since":                {[][2]int64{{2600, 2000}, {3000, 3060}}, time.Minute, []Span{{2000 * s, 2600 * s}}},
		"clocks that are slow now":         {[][2]int64{{2600, 2000}}, 10 * time.Minute, nil},
		"clocks that are slow for a while": {[][2]int64{{2600, 2000}, {2100, 2700}}, 0, nil},
		"a power cut alone":                {[][2]int64{{2000, 2600}}, 0, nil},
	} {
		m := &Manifest{Copies: []*Copy{{FromUs: 1000 * s}}}
		var steps []*api.ClockStep
		for _, step := range c.steps {
			steps = append(steps, &api.ClockStep{FromMs: step[0] * 1000, ToMs: step[1] * 1000})
		}
		if m.NoteCorrections(5000*s, steps, c.behind); !slices.Equal(m.Fast, c.want) {
			t.Errorf("after %s the fast spans are %v", name, m.Fast)
		}
	}
}

// All clocks, the backup's too, go from 2000 to 2600. In one history they were slow until then, and the moment 2620 is whole.
// In the other they are fast from then on. The true moment 2620 is then at 3220, and a restore lacks the writes in between.
func TestAJumpThatIsNeverSetRightLooksLikeACorrection(t *testing.T) {
	const s = 1e6
	m := &Manifest{Copies: []*Copy{{FromUs: 1000 * s}}, ThroughUs: 2000 * s}
	m.NoteAhead(4000*s, 600*s, time.Unix(4000, 0))
	m.NoteSteps(4000*s, []*api.ClockStep{{FromMs: 2000e3, ToMs: 2600e3}})
	var lacking error
	if m.CheckAhead(2620*s) == nil {
		lacking = errors.New("the moment is restored")
	}
	xfail.Known(t, "a jump of all clocks that is never set right goes unnoticed", lacking)
}
