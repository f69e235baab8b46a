package spin

import (
	"sync"
	"testing"
	"time"
)

func TestOnlyOneHoldsIt(t *testing.T) {
	var m Mutex
	var workers sync.WaitGroup
	count := 0
	for range 8 {
		workers.Go(func() {
			for i := range 2000 {
				m.Lock()
				seen := count
				if i%500 == 0 {
					time.Sleep(2 * parkAfter)
				}
				count = seen + 1
				m.Unlock()
			}
		})
	}
	if workers.Wait(); count != 8*2000 || m.parked.Load() != 0 {
		t.Errorf("counted %d, and %d are left parked", count, m.parked.Load())
	}
}

// wait starts a waiter that lets go as soon as it has the mutex.
func wait(m *Mutex, waiters *sync.WaitGroup, patience time.Duration) {
	waiters.Go(func() {
		m.await(patience)
		m.Unlock()
	})
}

func awaitParked(t *testing.T, m *Mutex, want int32) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); m.parked.Load() != want; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d are parked, want %d", m.parked.Load(), want)
		}
	}
}

func TestAWaiterDoesNotParkWithinItsPatience(t *testing.T) {
	var m Mutex
	var waiters sync.WaitGroup
	m.Lock()
	wait(&m, &waiters, time.Hour)
	time.Sleep(20 * time.Millisecond)
	if m.parked.Load() != 0 {
		t.Error("it has parked")
	}
	m.Unlock()
	waiters.Wait()
}

func TestNobodySpinsOnceAWaiterHasGivenUp(t *testing.T) {
	var m Mutex
	var waiters sync.WaitGroup
	m.Lock()
	wait(&m, &waiters, time.Hour)
	wait(&m, &waiters, parkAfter)
	awaitParked(t, &m, 2)
	wait(&m, &waiters, time.Hour)
	awaitParked(t, &m, 3)
	m.Unlock()
	waiters.Wait()
}
