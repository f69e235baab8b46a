package replica

import (
	"testing"
	"time"
)

func TestAGroupGoesOnceTheLastOneIsAppliedOrOnTime(t *testing.T) {
	for _, selfClocked := range []bool{true, false} {
		g := foundedBy(t, 1, 2, 3)
		s, leader := g.set, &term{}
		leader.env = env{g.replica, func() bool { return true }}
		s.busy, s.selfClocked = true, selfClocked
		waits := func() bool {
			s.joinGroup(leader)
			s.paceGroup()
			return leader.inGroup
		}
		if waits() == selfClocked {
			t.Fatalf("self-clocked: %t, and the first write waits: %t", selfClocked, leader.inGroup)
		}
		if !waits() || !s.timerSet {
			t.Fatal("the second write does not wait for the first, or for ever")
		}
		leader.entryApplied()
		if s.paceGroup(); leader.inGroup == selfClocked {
			t.Fatalf("self-clocked: %t, and it waits once the first is applied: %t", selfClocked, leader.inGroup)
		}
		waits()
		if s.releaseOnTime(); leader.inGroup {
			t.Fatal("a write waits beyond the fixed time")
		}
	}
}

func TestALaneKeepsToTheFixedTimesWhileItsCommitsAreSlow(t *testing.T) {
	g := foundedBy(t, 1, 2, 3)
	s, leader := g.set, &term{env: env{g.replica, func() bool { return true }}}
	var now time.Duration
	for _, took := range []time.Duration{time.Millisecond, 3 * time.Millisecond, time.Millisecond} {
		for range 10 {
			s.busy = true
			s.joinGroup(leader)
			s.releaseOnTime()
			now += took
			s.Lane.Clock = clockAt(now)
			leader.entryApplied()
		}
		if s.tickGroupCommit(); s.selfClocked != (took < DefaultCommitInterval) {
			t.Errorf("with commits of %v, it clocks itself: %t", took, s.selfClocked)
		}
	}
}

func TestTheIntervalGrowsWithTheRoundTripUnlessItIsGiven(t *testing.T) {
	const ms = time.Millisecond
	s := foundedBy(t, 1, 2, 3).set
	for _, c := range []struct{ trip, given, want time.Duration }{
		{0, 0, 2 * ms}, {1900 * time.Microsecond, 0, 2 * ms}, {2 * ms, 0, 4 * ms}, {5 * ms, 0, 8 * ms}, {80 * ms, 0, 8 * ms},
		{ms / 5, 0, 2 * ms}, {80 * ms, 3 * ms, 3 * ms},
	} {
		s.CommitInterval = c.given
		if s.SetRoundTrip(c.trip); s.commitInterval() != c.want {
			t.Errorf("with a trip of %v and %v given, it is %v, want %v", c.trip, c.given, s.commitInterval(), c.want)
		}
	}
}
