package transport

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// A sender that has waited ackTimeout for an acknowledgement, or for a welcome, hangs up. Left to itself, TCP
// would take as long to notice that a partition has healed as the partition had lasted.
const ackTimeout = 3 * time.Second

// An end acknowledges once it has sent nothing for an interval, and has received so many frames meanwhile.
type ackRule struct {
	interval time.Duration
	frames   int
}

var (
	// Most pairs of a large cluster are nearly silent, so a main link is acknowledged seldom.
	mainAcks = ackRule{time.Second, 8}
	// A side link carries no heartbeats, so only its acknowledgements show that it works. A busy one needs none.
	sideAcks = ackRule{25 * time.Millisecond, 1}
)

var errSilent = errors.New("it does not answer")

// watchdog knows which end of a connection owes the other an answer, and acts when
// the far one has for too long.
type watchdog struct {
	acks ackRule
	// owedSince is when the far end began to owe an answer, counted from the epoch, or 0. It is written under the lock.
	owedSince atomic.Int64

	mu                  sync.Mutex
	timer               *time.Timer
	lastHeard, lastSent time.Time
	sent                int // writes since lastHeard, each of one frame or more
	received            int // frames since lastSent
}

func newWatchdog(acks ackRule, act func()) *watchdog {
	w := &watchdog{acks: acks, timer: time.AfterFunc(ackTimeout, act), lastHeard: time.Now()}
	w.timer.Stop()
	return w
}

func (w *watchdog) sending() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastSent, w.received = time.Now(), 0
	// The margin allows for the two clocks running at different rates.
	unheard := w.lastSent.Sub(w.lastHeard) > w.acks.interval+w.acks.interval/10
	if w.sent++; w.owedSince.Load() == 0 && w.sent >= w.acks.frames && unheard {
		w.owedSince.Store(int64(w.lastSent.Sub(epoch)))
		w.timer.Reset(ackTimeout)
	}
}

// heard notes a frame or an acknowledgement, and reports whether this end must now acknowledge.
func (w *watchdog) heard(frame bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.owedSince.Load() != 0 {
		w.owedSince.Store(0)
		w.timer.Stop()
	}
	w.lastHeard, w.sent = time.Now(), 0
	if frame {
		w.received++
	}
	if w.received < w.acks.frames || w.lastHeard.Sub(w.lastSent) < w.acks.interval {
		return false
	}
	w.lastSent, w.received = w.lastHeard, 0
	return true
}

// owedFor returns how long the far end has owed an answer.
func (w *watchdog) owedFor() time.Duration {
	if since := w.owedSince.Load(); since != 0 {
		return time.Since(epoch) - time.Duration(since)
	}
	return 0
}

// quietFor returns how long nothing has gone either way.
func (w *watchdog) quietFor() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return min(time.Since(w.lastHeard), time.Since(w.lastSent))
}
