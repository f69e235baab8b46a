package memory

import "testing"

func TestGarbageIsReleasedOnceWorkHasEndedAndThenSeldom(t *testing.T) {
	var r releaser
	var allocated int64
	for i, step := range []struct {
		more int64
		due  bool
	}{{100 << 20, false}, {100 << 20, false}, {1 << 20, true}, {1 << 20, false}, {1 << 20, false}} {
		if allocated += step.more; r.due(allocated, 8<<20) != step.due {
			t.Errorf("at step %d, due is %v", i, !step.due)
		}
	}
}
