package oracle

import (
	"sync"
	"time"
)

// spinFor outlasts most of the times that the runtime takes a lock's holder off its thread.
const spinFor = 200 * time.Microsecond

// briefLock is a mutex that is held for a few microseconds, and whose waiters spin before they sleep.
// All of the generator's loops want the busiest merchant's book. A loop is bound to its thread, so one that
// sleeps at a mutex takes two other threads to wake, and sends nothing for far longer than the lock was held.
type briefLock struct{ sync.Mutex }

func (l *briefLock) Lock() {
	if l.TryLock() {
		return
	}
	for began := time.Now(); time.Since(began) < spinFor; {
		if l.TryLock() {
			return
		}
	}
	l.Mutex.Lock()
}
