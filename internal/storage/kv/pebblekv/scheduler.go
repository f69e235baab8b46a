package pebblekv

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble's scheduler of compactions looks ten times a second whether it may start another, which was a fifth of an
// idle node's wake-ups. We use the same scheduler without that ticker, and have the engine's watch look instead.

func newScheduler(serving *atomic.Bool) pebble.CompactionScheduler {
	return scheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), serving}
}

// scheduler begins no compaction while the engine opens. Pebble's Open would begin one that is due, and then wait
// for its end before it looks for obsolete files. On large data that takes up to minutes.
type scheduler struct {
	pebble.CompactionScheduler
	serving *atomic.Bool
}

func (s scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.serving.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}

// startWaitingCompactions takes a place and gives it back, upon which the scheduler fills all that are free.
func startWaitingCompactions(s pebble.CompactionScheduler) {
	if granted, place := s.TrySchedule(); granted {
		place.Done()
	}
}
