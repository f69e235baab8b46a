package dispatch

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
)

// timed has the caller remember both followers' clocks from ten minutes ago. Since then they, and the leader's, have shown so much.
func (s *attestingShard) timed(shown time.Duration) {
	then := s.timer.now() - 10*time.Minute
	for _, node := range []int{2, 3} {
		s.link(s.View().Nodes()[node-1].Id).clock.Hear(peerclock.Reading{}, then, then)
		s.clocks[node].Store(int64(shown))
	}
	s.bound.Store(int64(shown))
}

// endRests has the next query ask the followers again, though the last one has given up on both.
func (s *attestingShard) endRests() {
	s.link(2).restsUntil.Store(0)
	s.link(3).restsUntil.Store(0)
}

// The fake clocks stand still, so one that is to pass for running is given a lead.
const ran, stopped = 20 * time.Minute, 10*time.Minute - 4*time.Second

func newUntimedShard(t *testing.T, login bool) *attestingShard {
	s := newAttestingShard(t)
	s.login = login
	return s
}

func TestALoginRestsOnNoAttesterWhoseClockTheCallerCannotTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if newUntimedShard(t, true).ask(t) {
			t.Error("the answer stands")
		}
	})
}

func TestAnAnswerStandsOnlyIfItsAttestersClockHasKeptUpWithTheCallers(t *testing.T) {
	for name, c := range map[string]struct {
		login bool
		shown time.Duration
	}{"a login": {true, ran}, "a page": {false, ran}, "a login after a pause": {true, stopped}, "a page after a pause": {false, stopped}} {
		bubble.Run(t, name, func(t *testing.T) {
			s := newUntimedShard(t, c.login)
			s.timed(c.shown)
			paused := c.shown == stopped
			for range 3 {
				if stands := s.ask(t); stands == paused {
					t.Errorf("the answer stands: %v", stands)
				}
				s.endRests()
			}
			if n := s.consistent.Load(); n > 0 != (paused && !c.login) {
				t.Errorf("%d consistent pages were asked for", n)
			}
		})
	}
}

// The leader's round would go by the other follower, which may have been paused with it.
func TestAPageIsAskedForAgainAsConsistentIfAFollowerShowsThatItsLeaderWasPaused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newUntimedShard(t, false)
		s.timed(ran)
		s.bound.Add(-int64(time.Minute))
		for range 3 {
			if s.ask(t) || s.consistent.Load() == 0 {
				t.Errorf("%d consistent pages were asked for", s.consistent.Load())
			}
			s.endRests()
		}
	})
}
