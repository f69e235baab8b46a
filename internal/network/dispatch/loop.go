package dispatch

import (
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/poller"
)

// Loop lets one goroutine of the application read some dispatchers' connections, and run their callbacks.
// A call then stays on one thread from its start to its callback. Otherwise each reply wakes a reader,
// which wakes the caller, and on a virtual machine those wake-ups cost more than all the rest.
type Loop struct {
	poller *poller.Poller
	// running is the last queue, kept for its memory.
	running []ended

	mu sync.Mutex
	// queue is bounded by the dispatchers' maxStarted.
	queue  []ended
	asleep bool
}

// NewLoop returns a loop that has no connections yet.
func NewLoop() (*Loop, error) {
	p, err := poller.New()
	if err != nil {
		return nil, err
	}
	return &Loop{poller: p}, nil
}

// Close must follow that of the loop's dispatchers, and its last turn.
func (l *Loop) Close() { l.poller.Close() }

// Turn waits until something has come, for some time at most. It then reads the replies, and runs the callbacks that are due.
func (l *Loop) Turn(wait time.Duration) {
	if wait > 0 && l.setAsleep(true) {
		l.poller.Await(wait)
		l.setAsleep(false)
	}
	l.poller.Poll()
	l.mu.Lock()
	l.running, l.queue = l.queue, l.running[:0]
	l.mu.Unlock()
	for _, e := range l.running {
		e.run()
	}
	clear(l.running)
}

// setAsleep returns the new state. A loop that has callbacks to run does not fall asleep.
func (l *Loop) setAsleep(asleep bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asleep = asleep && len(l.queue) == 0
	return l.asleep
}

func (l *Loop) post(e ended) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, e)
	if l.asleep {
		l.asleep = false
		l.poller.Interrupt()
	}
}
