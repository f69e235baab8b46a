package dispatch

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/bubble"
)

func TestAMuteFollowerCostsOneQuestionAndNoAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const queries = 100
		s := newAttestingShard(t)
		s.terms[2].Store(-1)
		for i := range queries {
			if !s.ask(t) || s.link(2).restsUntil.Load()|s.link(3).restsUntil.Load() != 0 {
				t.Fatalf("query %d gave up on both followers", i)
			}
		}
		if mute, other := s.asked[2].Load(), s.asked[3].Load(); mute != 1 || other != queries {
			t.Errorf("the mute follower was asked %d times, and the other %d", mute, other)
		}
	})
}

func TestAFollowerThatWasLateIsNotAskedFirstAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newAttestingShard(t)
		s.terms[2].Store(-1)
		s.ask(t)
		s.terms[2].Store(7)
		for _, step := range []struct {
			pause time.Duration
			asked int64
		}{{0, 1}, {4 * time.Second, 1}, {2 * time.Second, 2}} {
			time.Sleep(step.pause)
			if stands := s.ask(t); !stands || s.asked[2].Load() != step.asked {
				t.Errorf("after %v more it has been asked %d times, and the answer stands: %v", step.pause, s.asked[2].Load(), stands)
			}
		}
	})
}
