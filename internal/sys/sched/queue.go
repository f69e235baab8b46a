package sched

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/spin"
)

// queue is events that any goroutine may add to.
type queue struct {
	mu     spin.Mutex
	events []func()
	since  time.Duration // when the oldest was added
	// length counts those that have been taken too, until they have run.
	length atomic.Int64
	spare  []func()
}

func (q *queue) add(f func(), clock Clock) (first bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	first = len(q.events) == 0
	if first {
		q.since = clock.Now()
	}
	q.events = append(q.events, f)
	q.length.Add(1)
	return first
}

func (q *queue) take() (events []func(), since time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	events, q.events = q.events, q.spare
	return events, q.since
}

func (q *queue) done(events []func()) {
	q.length.Add(-int64(len(events)))
	clear(events)
	q.spare = events[:0]
}
