package sim

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/reach"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

// A schedule has a thousandth of a real load, so its thresholds are lowered until it takes the same shortcuts.

// thresholds are those that only TestSchedules lowers. They go by the seed.
type thresholds struct {
	// maxRecent, unless 0, is how many request ids a base shard's leader keeps in mind.
	maxRecent int
	// indexCache, unless nil, has room for a value or two.
	indexCache cache.Size
	// flushIsNear has every trim of the Raft log brought forward.
	flushIsNear bool
	// scanning adds a client that scans indexes.
	scanning bool
	// sharing adds one whose queries come several at a time.
	sharing bool
}

func thresholdsOf(seed uint64) thresholds {
	t := thresholds{maxRecent: map[uint64]int{1: 4}[seed%4], flushIsNear: seed%7 == 1, scanning: seed%5 == 3 || seed%8 == 5, sharing: seed%6 == 1}
	if seed%3 == 2 {
		t.indexCache = func() int { return 1 << 10 }
	}
	return t
}

const (
	tallyInterval = 20 * time.Millisecond
	// failoverTime is for how long after a shard's change of leader a use counts as beside it.
	failoverTime = time.Second
)

// keepTally draws nothing. The counts are the process's, so no other schedule may run meanwhile.
func (w *world) keepTally(tally *reach.Tally, before shortcut.Counts) {
	w.after(tallyInterval, func() {
		now := shortcut.Uses()
		tally.Add(before, now, reach.BesideTables(w.view.Tables(), w.failedOverAt > 0 && w.now-w.failedOverAt < failoverTime))
		w.keepTally(tally, now)
	})
}
