package sched

import "time"

const (
	// idleJobs run at once on a lane that has no clients.
	idleJobs = 3
	// With clients, one job runs at a time, and then the lane rests this many
	// times as long as the job took. A job's time includes its waits for other
	// nodes, so the pace falls when any of them is busy.
	restFactor = 24
	maxRest    = 2 * time.Second
	// A lane has clients if it served this many requests in the last window.
	busyRequests = 20
	busyWindow   = 500 * time.Millisecond
)

// pacer gives background work the time that clients leave over.
type pacer struct {
	// Each shard queues at most one job for each build, which bounds this.
	waiting []func(finish func())
	running int
	held    bool

	requests    int
	windowStart time.Duration
	busyUntil   time.Duration

	// lastAccount has been the only one served since switchedAt.
	lastAccount uint64
	switchedAt  time.Duration
}

// Foreground notes that a client was served, for some account.
func (l *Lane) Foreground(account uint64) {
	if account != l.lastAccount {
		l.lastAccount, l.switchedAt = account, l.Now()
	}
	l.requests++
	if l.requests < busyRequests {
		return
	}
	now := l.Now()
	if now-l.windowStart < busyWindow {
		l.busyUntil = now + busyWindow
	}
	l.requests, l.windowStart = 0, now
}

// RestAfter returns how long an account should wait between two pieces of bulk work, the first of
// which took some time. It is zero unless the lane has lately served clients of other accounts.
func (l *Lane) RestAfter(account uint64, took time.Duration) time.Duration {
	if account == l.lastAccount && l.Now()-l.switchedAt >= busyWindow {
		return 0
	}
	return l.rest(took)
}

func (l *Lane) rest(took time.Duration) time.Duration {
	if l.Now() >= l.busyUntil {
		return 0
	}
	return min(took*restFactor, maxRest)
}

// Background runs job when the lane can spare the time. The job must call finish once.
func (l *Lane) Background(job func(finish func())) {
	l.waiting = append(l.waiting, job)
	l.After(0, l.startJobs)
}

// HoldBackground keeps further jobs from starting, or lets them.
func (l *Lane) HoldBackground(hold bool) {
	if l.held != hold {
		l.held = hold
		l.startJobs()
	}
}

func (l *Lane) startJobs() {
	for !l.held && len(l.waiting) > 0 && (l.running == 0 || l.running < idleJobs && l.Now() >= l.busyUntil) {
		job, start := l.waiting[0], l.Now()
		l.waiting = l.waiting[1:]
		l.running++
		job(func() {
			l.After(l.rest(l.Now()-start), func() {
				l.running--
				l.startJobs()
			})
		})
	}
}
