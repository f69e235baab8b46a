package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func TestAnAnswerFromBeforeAPauseDoesNotShowThatANodeIsInTouch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{}
		if n.noteAnswer(true); !n.isInTouch() {
			t.Error("it is out of touch just after an answer")
		}
		if time.Sleep(maxAnswerAge); n.isInTouch() {
			t.Error("it is in touch after a pause")
		}
	})
}

// A new leader of the catalog makes a key once its predecessor has been silent for two seconds.
func TestALeaderIsOutOfTouchOnceItsSuccessorNoLongerWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{}
		n.noteAnswer(true)
		var broken error
		if time.Sleep(2100 * time.Millisecond); n.isInTouch() {
			broken = errors.New("it would deny a key that was made during its pause")
		}
		xfail.Known(t, "a paused leader denies a new API key", broken)
	})
}
