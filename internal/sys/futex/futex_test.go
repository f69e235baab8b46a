package futex

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The pauses find the waiter at work, waiting in the kernel, about to park, and parked.
func TestNoRingIsLostOrInvented(t *testing.T) {
	const rounds = 2000
	there, back, turn := newKernelBell(), newKernelBell(), 0
	go func() {
		for range rounds {
			there.Wait()
			turn++
			back.Ring()
		}
	}()
	for round := 1; round <= rounds; round++ {
		if round%50 == 0 {
			time.Sleep(rand.N(8 * time.Millisecond))
		}
		there.Ring()
		if back.Wait(); turn != round {
			t.Fatalf("woken in round %d after %d turns", round, turn)
		}
	}
}

func TestHalfTheCoresCanWorkBesideTheLoopsAndTheSyncer(t *testing.T) {
	for cores := 2; cores <= 64; cores++ {
		for loops := 1; loops <= cores; loops++ {
			if spare := Threads(cores, loops) - loops - 1; spare < cores/2 {
				t.Fatalf("%d cores with %d loops spare %d processors", cores, loops, spare)
			}
		}
	}
}
