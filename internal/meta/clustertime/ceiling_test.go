package clustertime

import (
	"testing"
	"time"
)

var start = time.Unix(1e9, 0)

func TestTheCeilingFollowsNoJump(t *testing.T) {
	for name, c := range map[string]struct {
		ahead func(now time.Duration) time.Duration
		moved time.Duration
	}{
		"late heartbeats":       {func(now time.Duration) time.Duration { return -(now % (4 * time.Second)) }, 0},
		"small jumps in a row":  {func(now time.Duration) time.Duration { return now / 4 }, 0},
		"a jump of one second":  {func(now time.Duration) time.Duration { return min(now/time.Minute, 1) * time.Second }, 0},
		"a jump that is undone": {func(now time.Duration) time.Duration { return now / time.Minute % 2 * time.Hour }, 0},
		"back, and ahead again": {func(now time.Duration) time.Duration { return now / time.Minute % 2 * -time.Hour }, -time.Hour},
	} {
		var leader, node Ceiling
		for now := time.Duration(0); now <= 150*time.Second; now += time.Second {
			cluster := start.Add(c.ahead(now))
			leader.Follow(cluster, true, []time.Time{node.Origin}, time.Time{})
			node.Hear(leader.Origin, cluster)
		}
		if got := leader.Origin.Sub(start); got != c.moved || !node.Origin.Equal(leader.Origin) {
			t.Errorf("after %s the ceiling has moved by %v, and a node's by %v", name, got, node.Origin.Sub(start))
		}
	}
}

func TestOnlyAStopThatMostUptimesHaveCountedIsBelieved(t *testing.T) {
	for _, c := range []struct {
		passed   time.Duration
		carried  []time.Time
		believed bool
	}{
		{passed: 10 * time.Second},
		{passed: time.Minute, carried: []time.Time{start}},
		{passed: time.Hour},
		{passed: time.Hour, carried: []time.Time{start.Add(time.Hour)}, believed: true},
		{passed: time.Hour, carried: []time.Time{start, start.Add(time.Hour), start}},
	} {
		var ceiling Ceiling
		ceiling.Follow(start.Add(c.passed), true, c.carried, start)
		if moved := ceiling.Origin.Sub(start); ceiling.Exceeded(start.Add(c.passed)) == c.believed || !c.believed && moved != 0 {
			t.Errorf("%+v: the ceiling has moved by %v", c, moved)
		}
	}
}

// An uptime is read to 10 ms, so a telling may also seem a little early.
func TestTellingsToAndFroNeitherRaiseNorLowerTheCeiling(t *testing.T) {
	for _, off := range []time.Duration{-time.Second, 10 * time.Millisecond} {
		node, cluster := Ceiling{Origin: start}, start.Add(time.Hour)
		for range 100 {
			var leader Ceiling
			leader.Follow(cluster, true, []time.Time{node.Origin}, start.Add(-time.Minute))
			node.Hear(leader.Origin.Add(off), cluster)
		}
		if moved := node.Origin.Sub(start); moved != 0 {
			t.Errorf("tellings that are off by %v have moved the ceiling by %v", off, moved)
		}
	}
}
