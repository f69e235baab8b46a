package transport

import (
	"errors"
	"sync"
	"time"
)

const (
	// An end that has sent nothing for both ackInterval and ackFrames acknowledges;
	// most pairs of a large cluster are nearly silent. A sender that has waited
	// ackTimeout for that, or for a welcome, hangs up. Left to itself, TCP would take
	// as long to notice that a partition has healed as the partition had lasted.
	ackInterval = time.Second
	ackFrames   = 8
	ackTimeout  = 3 * time.Second
)

var errSilent = errors.New("it does not answer")

// watchdog knows which end of a connection owes the other a word, and acts when
// the far one has for too long.
type watchdog struct {
	mu                  sync.Mutex
	timer               *time.Timer
	owed                bool
	lastHeard, lastSent time.Time
	sent                int // writes since lastHeard, each of one frame or more
	received            int // frames since lastSent
}

func newWatchdog(act func()) *watchdog {
	w := &watchdog{timer: time.AfterFunc(ackTimeout, act), lastHeard: time.Now()}
	w.timer.Stop()
	return w
}

func (w *watchdog) sending() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastSent, w.received = time.Now(), 0
	// The margin allows for the two clocks running at different rates.
	if w.sent++; !w.owed && w.sent >= ackFrames && w.lastSent.Sub(w.lastHeard) > ackInterval+ackInterval/10 {
		w.owed = true
		w.timer.Reset(ackTimeout)
	}
}

// heard notes a frame or an acknowledgement, and reports whether this end must now acknowledge.
func (w *watchdog) heard(frame bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.owed {
		w.timer.Stop()
	}
	w.owed, w.lastHeard, w.sent = false, time.Now(), 0
	if frame {
		w.received++
	}
	if w.received < ackFrames || w.lastHeard.Sub(w.lastSent) < ackInterval {
		return false
	}
	w.lastSent, w.received = w.lastHeard, 0
	return true
}

// quietFor returns how long nothing has gone either way.
func (w *watchdog) quietFor() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return min(time.Since(w.lastHeard), time.Since(w.lastSent))
}
