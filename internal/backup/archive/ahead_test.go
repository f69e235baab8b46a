package archive

import (
	"testing"
	"time"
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
