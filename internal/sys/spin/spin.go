// Package spin has a mutex for the short sections that all of a node's loops pass through.
//
// A sync.Mutex parks its waiter after a few microseconds, and an interrupt or the log's syncer often keeps a holder for
// longer. A loop is bound to its thread, so two other threads must run before it is back, and all its requests wait
// about a millisecond for that. journal/speed/loop-stalls.md has the measurements.
package spin

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A holder that is running has let go by then. After that it may be waiting for the spinner's own CPU.
	giveWayAfter = 3 * time.Microsecond
	// To spin for longer would cost about as much as to park.
	parkAfter = 300 * time.Microsecond
)

// Mutex is a sync.Mutex whose waiters try for a while before they park. Nothing that holds it may block for long.
type Mutex struct {
	mu sync.Mutex
	// parked counts the waiters that have given up spinning.
	parked atomic.Int32
}

// Lock waits for the mutex.
func (m *Mutex) Lock() {
	if !m.mu.TryLock() {
		m.await(parkAfter)
	}
}

// Unlock lets go of it.
func (m *Mutex) Unlock() { m.mu.Unlock() }

// await does not spin once another has given up. The holder may be queued for a processor behind thousands of
// goroutines that want the lock too, and would have to wait for each one's spinning.
func (m *Mutex) await(patience time.Duration) {
	began := time.Now()
	for spun := time.Duration(0); spun < patience && m.parked.Load() == 0; spun = time.Since(began) {
		if m.mu.TryLock() {
			return
		}
		if spun > giveWayAfter {
			GiveWay()
		}
	}
	m.parked.Add(1)
	m.mu.Lock()
	m.parked.Add(-1)
}
