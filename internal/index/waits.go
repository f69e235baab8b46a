package index

import (
	"slices"
	"time"
)

// A waiter that is abandoned is dropped at the next tick, so open requests bound them.
type waiter struct {
	lsn uint64
	*wait
}

type catchUp struct {
	since time.Duration
	*wait
}

// wait is one caller's wait for any number of sources.
type wait struct {
	left      int
	abandoned func() bool
	done      func()
}

func (w *wait) arrive() {
	if w == nil {
		return
	}
	if w.left--; w.left == 0 && !w.abandoned() {
		w.done()
	}
}

// reach notes that the entries reflect a source up to an LSN, and wakes whoever waited for that.
func (x *indexer) reach(s *source, lsn uint64, proof *stamp) {
	if lsn > s.reached {
		s.reached, x.pace.inUseUntil = lsn, x.tickedAt+inUseFor
	}
	if proof != nil {
		s.prove(proof)
		x.proved = true
	}
	for len(s.waiters) > 0 && s.waiters[0].lsn <= s.reached {
		w := s.waiters[0]
		s.waiters = s.waiters[1:]
		w.arrive()
	}
	for len(s.catchUps) > 0 && s.catchUps[0].since < s.current.at {
		c := s.catchUps[0]
		s.catchUps = s.catchUps[1:]
		c.arrive()
	}
	if len(s.catchUps) > 0 {
		x.term.After(0, func() { x.chase(s) })
	}
}

// await adds a source's LSN to a wait, unless it has been reached. A nil wait only fetches.
func (x *indexer) await(position int, lsn uint64, w *wait) {
	s := x.feeds[position]
	if lsn <= s.reached {
		return
	}
	if w != nil {
		w.left++
	}
	at, _ := slices.BinarySearchFunc(s.waiters, lsn, compareLSN)
	s.waiters = slices.Insert(s.waiters, at, waiter{lsn, w})
	x.chase(s)
}

// catchUp calls done once the entries reflect all that the holders' shards had committed by now.
func (x *indexer) catchUp(holders []holder, abandoned func() bool, done func()) {
	w := &wait{left: len(holders), abandoned: abandoned, done: done}
	for _, h := range holders {
		s := x.feeds[x.sourceOf(h.recordKey())]
		s.catchUps = append(s.catchUps, catchUp{x.term.Now(), w})
		// Strictly later, as a fetch sent within this tick of the clock may have come first.
		x.term.After(time.Microsecond, func() { x.chase(s) })
	}
}

func compareLSN(w waiter, lsn uint64) int {
	if w.lsn < lsn {
		return -1
	}
	return 1
}
