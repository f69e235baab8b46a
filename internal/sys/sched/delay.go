package sched

import (
	"sync/atomic"
	"time"
)

// Most of an overloaded node's queue is not in a lane's inbox. It is in the sockets,
// while the loop waits for a core. So a lane with clients also probes itself: a timer
// runs as late as a request that came at that instant would have been served.
const probeInterval = 5 * time.Millisecond

// delays are how long work has waited for a lane.
type delays struct {
	posts, probes mean
	probing       bool
	last          atomic.Int64
}

type mean struct{ sum, count time.Duration }

func (m *mean) add(each time.Duration, n int) {
	m.sum, m.count = m.sum+each*time.Duration(n), m.count+time.Duration(n)
}

func (m *mean) take() time.Duration {
	defer func() { *m = mean{} }()
	return m.sum / max(m.count, 1)
}

// Delay returns what MeasureDelay last did.
func (l *Lane) Delay() time.Duration { return time.Duration(l.last.Load()) }

// MeasureDelay returns how long work has waited for its turn, on average since it was last called.
func (l *Lane) MeasureDelay() time.Duration {
	if !l.probing {
		l.probe()
	}
	delay := max(l.posts.take(), l.probes.take())
	l.last.Store(int64(delay))
	return delay
}

func (l *Lane) probe() {
	due := l.Now() + probeInterval
	l.probing = due < l.busyUntil
	if l.probing {
		l.After(probeInterval, func() {
			l.probes.add(l.Now()-due, 1)
			l.probe()
		})
	}
}
