package sched

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// Most of an overloaded node's queue is not in a lane's inbox. It is in the sockets,
// while the loop waits for a core. So a lane with clients also probes itself: a timer
// runs as late as a request that came at that instant would have been served.
const probeInterval = 5 * time.Millisecond

// delays are how long work has waited for a lane.
type delays struct {
	posts, probes mean
	probing       bool
	// standing is the least that a probe has waited, of those that are in the mean.
	standing     time.Duration
	last         atomic.Int64
	lastStanding time.Duration
	// Urgent events have taken urgentTime since urgentSince.
	urgentTime, urgentSince time.Duration
}

type mean struct{ sum, count time.Duration }

func (m *mean) add(each time.Duration, n int) {
	m.sum, m.count = m.sum+each*time.Duration(n), m.count+time.Duration(n)
}

func (m *mean) take() time.Duration {
	defer func() { *m = mean{} }()
	return m.sum / max(m.count, 1)
}

// Delay returns the average that MeasureDelay last did.
func (l *Lane) Delay() time.Duration { return time.Duration(l.last.Load()) }

// MeasureDelay returns how long work has waited for its turn since it was last called: on average, and at least.
// A machine that stalls now and then raises only the first. The second takes a queue that never drains, as in CoDel.
func (l *Lane) MeasureDelay() (average, standing time.Duration) {
	if !l.probing {
		l.probe()
	}
	probed := l.probes.count > 0
	average = max(l.posts.take(), l.probes.take())
	if !probed {
		average = max(average, l.Now()-l.turnAt) // What has come since this turn began is still waiting.
	}
	l.last.Store(int64(average))
	if l.lastStanding = l.standing; !probed {
		l.lastStanding = average
	}
	return average, l.lastStanding
}

// MeasureUrgent returns the part of the time since it was last called that has gone to urgent events.
func (l *Lane) MeasureUrgent() float64 {
	now := l.Now()
	share := float64(l.urgentTime) / float64(max(now-l.urgentSince, 1))
	l.urgentTime, l.urgentSince = 0, now
	return share
}

func (l *Lane) probe() {
	due := l.Now() + probeInterval
	l.probing = due < l.busyUntil
	if l.probing {
		l.After(probeInterval, func() {
			late := l.Now() - due
			if l.probes.count == 0 || late < l.standing {
				l.standing = late
			}
			l.probes.add(late, 1)
			l.causes.Wait(cause.Unknown, cause.LaneLate, late)
			l.probe()
		})
	}
}
