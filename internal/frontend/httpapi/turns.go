package httpapi

import "runtime"

// To read or write a megabyte of JSON takes tens of milliseconds, and Go's scheduler gives every goroutine its turn. Behind
// a hundred of those the node's own would wait for seconds, and it would lose its leaderships. So large texts take turns.

// largeBytes is more than an ordinary request or page has.
const largeBytes = 32 << 10

// turns has a place for each large text that is being worked on. Those that wait are bounded by their callers' memory.
type turns chan struct{}

func newTurns() turns { return make(turns, max(runtime.GOMAXPROCS(0)/2-1, 1)) }

// do runs work on a text of about some size. The work must not wait for anything.
func (t turns) do(size int, work func()) {
	if size > largeBytes {
		t <- struct{}{}
		defer func() { <-t }()
	}
	work()
}
