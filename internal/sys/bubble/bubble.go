// Package bubble runs tests of code that uses sockets under testing/synctest, where time passes only while every goroutine
// waits. A stall of the machine then makes no answer late, and a long timeout costs nothing.
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

// Test runs a test in a bubble. No test that uses the same pools may run beside it, so it must not be parallel.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	EmptyPools()
	defer EmptyPools()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Time stops with the test, and a fake that still slept would count as a deadlock.
		test(t)
	})
}

// Run runs a subtest in a bubble.
func Run(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, test) })
}

// Inside reports whether the caller is in a bubble. Their clocks begin in the year 2000.
func Inside() bool { return time.Now().Year() == 2000 }

// EmptyPools keeps a pooled channel from passing into or out of a bubble.
func EmptyPools() {
	runtime.GC()
	runtime.GC()
}
