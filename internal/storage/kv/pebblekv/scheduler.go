package pebblekv

import "github.com/cockroachdb/pebble/v2"

// Pebble's scheduler of compactions looks ten times a second whether it may start another, which was a fifth of an
// idle node's wake-ups. We use the same scheduler without that ticker, and have the engine's watch look instead.

func newScheduler() pebble.CompactionScheduler {
	return pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
}

// startWaitingCompactions takes a place and gives it back, upon which the scheduler fills all that are free.
func startWaitingCompactions(s pebble.CompactionScheduler) {
	if granted, place := s.TrySchedule(); granted {
		place.Done()
	}
}
