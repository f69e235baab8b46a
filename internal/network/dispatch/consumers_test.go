package dispatch

import (
	"testing"
	"time"
)

func TestAConsumerThatHasCaughtUpSaysSoAtOnceButOnlyOnce(t *testing.T) {
	var c consumers
	now := time.Now()
	for i, step := range []struct {
		lagMs uint64
		due   bool
	}{{60_000, true}, {30_000, false}, {10, true}, {10, false}, {60_000, false}, {10, false}} {
		if due := c.due(consumer{name: "nightly"}, step.lagMs, now); due != step.due {
			t.Errorf("note %d is due: %v", i, due)
		}
	}
}
