package index

import (
	"slices"
	"time"
)

// A waiter that is abandoned is dropped at the next tick, so open requests bound them.
type waiter struct {
	lsn uint64
	// fetches is how many had been sent when the waiter came.
	fetches uint64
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
	// refuted is called instead of done if an awaited LSN proves to be no write's.
	refuted func(source uint32)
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
	s.waiters = slices.Insert(s.waiters, at, waiter{lsn, x.fetches, w})
	x.chase(s)
}

// refute ends the waits for LSNs beyond a source's last. Its leader gave that after a confirm round, in answer
// to the fetch of that number. A real token's write had committed before its query came, so any leader confirmed
// since then has it. Of a waiter that came after the fetch was sent, the answer proves nothing.
func (x *indexer) refute(s *source, last, fetch uint64) {
	s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool {
		refuted := w.lsn > last && w.fetches < fetch
		if refuted && w.wait != nil {
			w.refuted(s.shard)
		}
		return refuted
	})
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
