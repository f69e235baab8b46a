// Package parallel divides a long loop among the processors.
package parallel

import (
	"runtime"
	"sync"
)

// A goroutine is worth starting for so many steps of about a microsecond.
const leastSteps = 512

// For calls step once for each number from 0 up to n, in no order, and returns once all calls have.
func For(n int, step func(i int)) {
	var parts sync.WaitGroup
	defer parts.Wait()
	each := max(n/runtime.GOMAXPROCS(0)+1, leastSteps)
	for first := 0; first < n; first += each {
		parts.Go(func() {
			for i := first; i < min(first+each, n); i++ {
				step(i)
			}
		})
	}
}
