package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func (s *sessions) stepAll(by, pause time.Duration) {
	for _, m := range s.shuffled() {
		m.jumpClockBy(by)
	}
	s.sleep(pause)
}

// refusesMoment reports whether a backup that has made no cut meanwhile would refuse to restore a moment.
func (s *sessions) refusesMoment(at time.Time) (refused bool, steps []*api.ClockStep) {
	m, steps := &archive.Manifest{Copies: []*archive.Copy{{FromUs: 1}}}, s.operator.status().GetClockSteps()
	m.NoteSteps(s.trueTime().Add(time.Hour).UnixMicro(), steps)
	return m.CheckAhead(at.UnixMicro()) != nil, steps
}

// No single step is beyond the clocks' tolerance, on the way ahead or on the way back.
func TestTheCatalogKeepsAJumpThatComesOrGoesInSmallSteps(t *testing.T) {
	t.Parallel()
	const second = time.Second
	times := func(n int, by time.Duration) []time.Duration { return slices.Repeat([]time.Duration{by}, n) }
	for name, c := range map[string]struct{ ahead, back []time.Duration }{
		"ahead by 4 s":       {times(6, 4*second), times(1, -24*second)},
		"ahead by 2 s":       {times(12, 2*second), times(1, -24*second)},
		"ahead by 0.5 s":     {times(48, second/2), times(1, -24*second)},
		"back by 4 s":        {times(1, 24*second), times(6, -4*second)},
		"both by 2 s":        {times(12, 2*second), times(12, -2*second)},
		"over 16 steps back": {times(1, 160*second), times(40, -4*second)},
		"over 16 steps":      {times(50, 4*second), times(1, -200*second)},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restarts ", restarts), func(t *testing.T) {
				t.Parallel()
				s := newSessions(plainWorld(t, *first)) // Its records expire, so the ceiling is logged every 5 s.
				s.sleep(5 * second)
				before, lead := s.trueTime(), time.Duration(0)
				s.sleep(10 * second)
				var fast []time.Time
				for i, by := range slices.Concat(c.ahead, c.back) {
					if s.stepAll(by, 6*second); restarts && i%4 == 0 {
						s.restartCatalogInTurn()
						s.sleep(6 * second)
					}
					if lead += by; lead > 12*second {
						fast = append(fast, s.trueTime())
					}
				}
				for _, at := range fast {
					if refused, steps := s.refusesMoment(at); !refused {
						s.fail("the moment %d is restored after the steps %v", at.UnixMilli(), steps)
					}
				}
				for _, at := range []time.Time{before, s.trueTime().Add(5 * time.Minute)} {
					if refused, steps := s.refusesMoment(at); refused {
						s.fail("the sound moment %d is refused after the steps %v", at.UnixMilli(), steps)
					}
				}
			})
		}
	}
}

func TestClocksThatOnlyWaverMakeNoStep(t *testing.T) {
	t.Parallel()
	s := newSessions(plainWorld(t, *first))
	s.sleep(5 * time.Second)
	for range 10 {
		s.stepAll(2*time.Second, 6*time.Second)
		s.restartCatalogInTurn()
		s.sleep(6 * time.Second)
		s.stepAll(-2*time.Second, 6*time.Second)
	}
	if steps := s.operator.status().GetClockSteps(); len(steps) > 0 {
		s.fail("the catalog has the steps %v", steps)
	}
}

// jumpWithoutTheCatalog has the clocks jump while most of the catalog is down, and be set right before or after its return.
// It returns an error if a moment from early in the jump would be restored.
func (s *sessions) jumpWithoutTheCatalog(outlasts bool) error {
	s.sleep(5 * time.Second)
	members := s.holders(api.CatalogShard)
	down := members[:len(members)/2+1]
	for _, m := range down {
		m.keepDown(40*time.Second, false)
	}
	s.sleep(5 * time.Second)
	s.stepAll(time.Minute, 15*time.Second)
	at := s.trueTime()
	if outlasts {
		s.sleep(time.Minute)
	}
	s.stepAll(-time.Minute, 5*time.Second)
	for _, m := range s.machines { // A node that runs on may still tell the catalog of the fast time.
		if !outlasts && !slices.Contains(down, m) {
			m.keepDown(time.Second, false)
		}
	}
	s.sleep(time.Minute)
	if refused, steps := s.refusesMoment(at); !refused {
		return fmt.Errorf("the moment %d is restored after the steps %v", at.UnixMilli(), steps)
	}
	return nil
}

func TestAJumpThatTheCatalogHearsOfLateIsDatedFromItsOutage(t *testing.T) {
	t.Parallel()
	if err := newSessions(plainWorld(t, *first)).jumpWithoutTheCatalog(true); err != nil {
		t.Error(err)
	}
}

func TestAJumpThatIsOverBeforeTheCatalogReturnsIsKept(t *testing.T) {
	t.Parallel()
	xfail.Known(t, "a jump while the catalog is down goes unnoticed", newSessions(plainWorld(t, *first)).jumpWithoutTheCatalog(false))
}
