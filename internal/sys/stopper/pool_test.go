package stopper

import (
	"sync"
	"sync/atomic"
	"testing"
)

// Each piece of work waits for all the others to have begun, so a pool that queued any would never end.
func TestAPoolRunsAllWorkAtOnceAndStopWaitsForIt(t *testing.T) {
	const pieces = 3 * maxIdle
	pool := NewPool(nil)
	var done atomic.Int64
	for range 2 {
		var begun sync.WaitGroup
		begun.Add(pieces)
		for range pieces {
			pool.Go(func() {
				begun.Done()
				begun.Wait()
				done.Add(1)
			})
		}
		begun.Wait()
	}
	pool.Stop()
	if pool.Go(func() { done.Add(1) }); done.Load() != 2*pieces+1 {
		t.Errorf("%d pieces are done", done.Load())
	}
}
