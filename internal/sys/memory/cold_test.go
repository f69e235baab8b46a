package memory

import (
	"slices"
	"testing"
	"time"
)

func TestTheDataIsColdOnlyWhileReadsWaitLongForTheDiskItself(t *testing.T) {
	var changes []bool
	disk := Disk{Changed: func(cold bool) { changes = append(changes, cold) }}
	var total reads
	now := time.Now()
	for _, step := range []struct {
		what string
		gap  time.Duration
		more reads
		cold bool
	}{
		{"a few pages are dropped", time.Second, reads{4 * coldBlocks, coldWait / 10}, false},
		{"reads wait for a CPU", time.Second, reads{0, 2 * coldWait}, false},
		{"reads wait for the disk", time.Second, reads{coldBlocks, coldWait}, true},
		{"a quiet second", time.Second, reads{}, true},
		{"a long quiet", coldFor, reads{}, false},
	} {
		now, total = now.Add(step.gap), reads{total.blocks + step.more.blocks, total.waited + step.more.waited}
		if disk.note(now, total); disk.Cold() != step.cold {
			t.Errorf("after %s, cold is %v", step.what, disk.Cold())
		}
	}
	if !slices.Equal(changes, []bool{true, false}) {
		t.Errorf("it told of the changes %v", changes)
	}
}
