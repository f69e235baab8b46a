package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAnswerFromBeforeAPauseDoesNotShowThatANodeIsInTouch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{}
		if n.noteAnswer(true, 0); !n.isInTouch() {
			t.Error("it is out of touch just after an answer")
		}
		if time.Sleep(maxAnswerAge); n.isInTouch() {
			t.Error("it is in touch after a pause")
		}
		if n.noteAnswer(true, maxAnswerAge); n.isInTouch() {
			t.Error("it is in touch by an answer that came during the pause")
		}
	})
}
