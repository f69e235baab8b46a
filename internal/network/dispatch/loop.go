package dispatch

import (
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/poller"
	"github.com/ledgerline/ledgerline/internal/network/router"
)

// Loop lets one goroutine of the application read some dispatchers' connections, and run their callbacks.
// A call then stays on one thread from its start to its callback. Otherwise each reply wakes a reader,
// which wakes the caller, and on a virtual machine those wake-ups cost more than all the rest.
type Loop struct {
	poller *poller.Poller
	// epoch is that of its members' timers.
	epoch time.Time
	// running is the last queue, kept for its memory.
	running []ended
	// members are the dispatchers whose timers it fires.
	members registry[*timer, *Dispatcher]

	mu sync.Mutex
	// queue is bounded by the dispatchers' maxStarted.
	queue  []ended
	asleep bool
	// tickAt is when the first of those timers is due, or router.Never.
	tickAt time.Duration
}

// NewLoop returns a loop that has no connections yet.
func NewLoop() (*Loop, error) {
	p, err := poller.New()
	if err != nil {
		return nil, err
	}
	return &Loop{poller: p, epoch: newEpoch(), tickAt: router.Never}, nil
}

// Close must follow that of the loop's dispatchers, and its last turn.
func (l *Loop) Close() { l.poller.Close() }

// Poller lets the loop's turns read other sockets too.
func (l *Loop) Poller() *poller.Poller { return l.poller }

// Turn waits until something has come, for some time at most. It then reads the replies, and runs the callbacks that are due.
func (l *Loop) Turn(wait time.Duration) {
	if wait > 0 {
		l.sleep(wait)
	}
	l.poller.Poll()
	now := time.Since(l.epoch)
	l.mu.Lock()
	l.running, l.queue = l.queue, l.running[:0]
	tick := now >= l.tickAt
	if tick {
		l.tickAt = router.Never
	}
	l.mu.Unlock()
	for _, e := range l.running {
		e.run()
	}
	clear(l.running)
	if tick {
		l.tick(now)
	}
}

// sleep returns at once if there are callbacks to run, and at the latest when a timer is due.
func (l *Loop) sleep(wait time.Duration) {
	l.mu.Lock()
	wait = min(wait, l.tickAt-time.Since(l.epoch))
	asleep := wait > 0 && len(l.queue) == 0
	l.asleep = asleep
	l.mu.Unlock()
	if !asleep {
		return
	}
	l.poller.Await(wait)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asleep = false
}

// wake is called under the lock.
func (l *Loop) wake() {
	if l.asleep {
		l.asleep = false
		l.poller.Interrupt()
	}
}

func (l *Loop) post(e ended) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, e)
	l.wake()
}

// tickBy says that a member's timer is due at some time.
func (l *Loop) tickBy(at time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at < l.tickAt {
		l.tickAt = at
		l.wake()
	}
}

// tick fires the timers that are due.
func (l *Loop) tick(now time.Duration) {
	for t, d := range l.members.all() {
		if at := time.Duration(t.at.Load()); at <= now {
			d.tick()
		} else {
			l.tickBy(at)
		}
	}
}
