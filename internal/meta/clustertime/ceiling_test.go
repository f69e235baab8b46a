package clustertime

import (
	"testing"
	"time"
)

var start = time.Unix(1e9, 0)

func TestTheCeilingFollowsDriftButNoJump(t *testing.T) {
	for name, c := range map[string]struct {
		ahead    func(now time.Duration) time.Duration
		exceeded bool
	}{
		"a slow monotonic clock": {func(now time.Duration) time.Duration { return now / 4 }, false},
		"late heartbeats":        {func(now time.Duration) time.Duration { return -(now % (4 * time.Second)) }, false},
		"small jumps in a row":   {func(now time.Duration) time.Duration { return 2 * now }, true},
		"a jump of ten seconds":  {func(now time.Duration) time.Duration { return now / time.Minute * 10 * time.Second }, true},
		"a jump that is undone":  {func(now time.Duration) time.Duration { return now / time.Minute % 2 * time.Hour }, false},
		"back, and ahead again":  {func(now time.Duration) time.Duration { return now / time.Minute % 2 * -time.Hour }, true},
	} {
		var ceiling Ceiling
		ceiling.Recover(0, start, nil, time.Time{}, false)
		const end = 150 * time.Second
		for now := time.Second; now <= end; now += time.Second {
			ceiling.Follow(now, start.Add(c.ahead(now)), true)
		}
		if got := ceiling.Exceeded(start.Add(c.ahead(end))); got != c.exceeded {
			t.Errorf("after %s, exceeded is %v", name, got)
		}
	}
}

func TestOnlyAShortStopOfAllNodesIsBelieved(t *testing.T) {
	for _, c := range []struct {
		passed             time.Duration
		carried            []time.Time
		exceeded, believed bool
	}{
		{passed: time.Minute, believed: true},
		{passed: time.Minute, exceeded: true},
		{passed: time.Minute, carried: []time.Time{start}},
		{passed: time.Hour},
		{passed: time.Hour, carried: []time.Time{start.Add(time.Hour)}, believed: true},
		{passed: time.Hour, carried: []time.Time{start, start.Add(time.Hour), start}},
	} {
		var ceiling Ceiling
		ceiling.Recover(0, start.Add(c.passed), c.carried, start, c.exceeded)
		if ceiling.Exceeded(start.Add(c.passed)) == c.believed {
			t.Errorf("%+v: the ceiling has moved by %v", c, ceiling.Origin.Sub(start))
		}
	}
}
