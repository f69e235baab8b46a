package limits

import "runtime"

// To read or write a megabyte of JSON takes tens of milliseconds, and Go's scheduler gives every goroutine its turn. Behind
// a hundred of those the node's own would wait for seconds, and it would lose its leaderships. So large texts take turns.

// Turns has a place for each large text that is being worked on. Those that wait are bounded by their callers' memory.
type Turns chan struct{}

// NewTurns returns the places that all of a node's protocols share.
func NewTurns() Turns { return make(Turns, max(runtime.GOMAXPROCS(0)/2-1, 1)) }

// Do runs work on a text of about some size. The work must not wait for anything. Nil Turns make nobody wait.
func (t Turns) Do(size int, work func()) {
	if size > LargeMessage && t != nil {
		t <- struct{}{}
		defer func() { <-t }()
	}
	work()
}

// Yield is for work that Do runs with this size. It lets those that wait go first.
func (t Turns) Yield(size int) {
	if size > LargeMessage && t != nil {
		<-t
		t <- struct{}{}
	}
}
