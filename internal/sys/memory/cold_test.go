package memory

import (
	"slices"
	"testing"
	"time"
)

func TestTheDataIsColdOnlyWhileReadsWaitLongForTheDiskItself(t *testing.T) {
	var changes []bool
	disk := Disk{ThreadsWait: func(waiting bool) { changes = append(changes, waiting) }}
	var total reads
	now := time.Now()
	for _, step := range []struct {
		what string
		gap  time.Duration
		more reads
		cold bool
	}{
		{"a few pages are dropped", time.Second, reads{4 * coldBlocks, coldWait / 10, 0}, false},
		{"reads wait for a CPU", time.Second, reads{0, 2 * coldWait, 0}, false},
		{"reads wait for the disk", time.Second, reads{coldBlocks, coldWait, 0}, true},
		{"tries are put off", time.Second, reads{coldBlocks, 2 * threadsWait, 2 * threadsWait}, true},
		{"a long quiet", coldFor, reads{}, false},
		{"threads wait for the disk", time.Second, reads{coldBlocks, threadsWait, 0}, true},
		{"a quiet second", time.Second, reads{}, true},
		{"a long quiet", coldFor, reads{}, false},
	} {
		now, total = now.Add(step.gap), reads{total.blocks + step.more.blocks, total.waited + step.more.waited, total.putOff + step.more.putOff}
		if disk.note(now, total); disk.Cold() != step.cold {
			t.Errorf("after %s, cold is %v", step.what, disk.Cold())
		}
	}
	if !slices.Equal(changes, []bool{true, false}) {
		t.Errorf("it told of the changes %v", changes)
	}
}
