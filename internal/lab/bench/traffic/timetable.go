package traffic

import (
	"sync/atomic"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// busyGap is the gap, in microseconds, below which a dispatcher is busy.
const busyGap = 150

// timetable spaces one phase's operations evenly, with the parts and their dispatchers taking turns.
// Each operation is taken once, by its own dispatcher or by another.
type timetable struct {
	from, to oracle.Time
	// rate is this part's, and gap the microseconds between two operations of one dispatcher.
	rate, gap float64
	shares    []share
}

// share is the operations of one dispatcher.
type share struct {
	offset float64
	taken  atomic.Int64
	_      [112]byte // keeps neighbouring counts out of one cache line
}

func newTimetable(rate float64, mix Mix, part quillmart.Part, dispatchers int, from, to oracle.Time) *timetable {
	t := &timetable{from: from, to: to, rate: rate / float64(part.Count), shares: make([]share, dispatchers)}
	step := 1e6 / (rate * mix.scheduled())
	t.gap = step * float64(part.Count) * float64(dispatchers)
	for i := range t.shares {
		t.shares[i].offset = step * float64(part.Index+int64(i)*part.Count)
	}
	return t
}

func (t *timetable) busy() bool { return t.gap < busyGap }

func (t *timetable) due(s *share, operation int64) oracle.Time {
	return t.from + oracle.Time(s.offset+float64(operation)*t.gap)
}

// next returns when a dispatcher's next operation is due. That is not before the phase's end if it has none left.
func (t *timetable) next(dispatcher int) oracle.Time {
	s := &t.shares[dispatcher]
	return t.due(s, s.taken.Load())
}

// take returns a dispatcher's next operation, if that is due by some time.
func (t *timetable) take(dispatcher int, by oracle.Time) (due oracle.Time, ok bool) {
	s := &t.shares[dispatcher]
	taken := s.taken.Load()
	due = t.due(s, taken)
	return due, due <= by && due < t.to && s.taken.CompareAndSwap(taken, taken+1)
}
