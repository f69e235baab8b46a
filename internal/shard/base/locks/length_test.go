package locks

import (
	"testing"
	"time"
)

// A pool of callers keeps its line for good, so a bound that lasted as long as the line would refuse them for good.
func TestABoundBindsOthersOnlyForAWhileAfterItsLastRefusal(t *testing.T) {
	s := &scene{t: t}
	patient, hasty := Bound{Waiters: 100}, Bound{Waiters: 2, Binds: time.Second}
	joins := func(now time.Duration, b *Bound) bool {
		g := s.loner("waiter", Waiting)
		may := g.MayWait(now, b)
		if !may {
			s.Release(g)
		}
		return may
	}
	s.loner("holder", Held)
	joins(0, &hasty)
	for range 5 {
		joins(0, &patient)
	}
	if joins(time.Second, &hasty) || joins(1900*time.Millisecond, &patient) {
		t.Error("a line that is too long for one kind of owner goes on growing")
	}
	if !joins(2*time.Second, &patient) {
		t.Error("the bound outlasts its owner's refusal")
	}
}

// A pool of writers keeps a line that is long and yet moves quickly. A transaction gets its turn in time there.
func TestALineOfPatientOwnersRefusesAHastyOneOnlyByItsPace(t *testing.T) {
	s := &scene{t: t}
	patient, hasty := Bound{Waiters: 100, PacedWaiters: 100}, Bound{Waiters: 2, Patience: time.Second, Binds: time.Second}
	s.loner("holder", Held)
	for range 20 {
		s.loner("writer", Waiting).MayWait(0, &patient)
	}
	g := s.loner("transaction", Waiting)
	if !g.MayWait(time.Second/2, &hasty) {
		t.Error("it is refused since others have waited")
	}
	if g.line.turnGap = time.Second / 10; s.loner("transaction", Waiting).MayWait(time.Second/2, &hasty) {
		t.Error("it joins a line that takes twice its patience")
	}
}
