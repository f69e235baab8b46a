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
