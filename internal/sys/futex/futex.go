// Package futex lets one goroutine wake another at the price of one system call.
//
// A channel would have the runtime wake a thread to look for the goroutine, wait
// 50 µs in case the ringer's own thread takes it, and then wake a second thread to
// look for more. A node does that thousands of times a second, as for its syncer.
// So on Linux the waiter keeps its thread, and waits in the kernel. Only if no
// ring comes for some milliseconds does it park like any goroutine.
//
// That needs threads to spare. On one core it also costs more than it saves, so
// there a bell is a channel.
package futex

import "runtime"

// fewThreads is the most that a process can have and still spare none.
const fewThreads = 3

// Threads returns what GOMAXPROCS should be with so many loops, each of which keeps a processor while it waits.
// The rest are for the log's two syncers, which wait at bells, and for the engine's writer, compactions and all else.
// Without those, a request could wait for a whole time slice of the runtime's. Calls by HTTP take nearly half of a
// node's CPU outside the loops, so a large node spares that many: see journal/speed/http-cost.md.
func Threads(cores, loops int) int {
	if cores == 1 && loops == 1 {
		return fewThreads
	}
	return max(cores, loops+2+max(cores/2, 3))
}

// Bell has one waiter. It remembers one ring.
type Bell interface {
	// Ring never blocks.
	Ring()
	// Wait returns once the bell has been rung since Wait last returned.
	Wait()
}

// New returns a bell that has not been rung.
func New() Bell {
	if runtime.GOMAXPROCS(0) > fewThreads {
		return newKernelBell()
	}
	return make(channel, 1)
}

type channel chan struct{}

func (c channel) Ring() {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (c channel) Wait() { <-c }
