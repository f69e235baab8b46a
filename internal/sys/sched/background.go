package sched

import "time"

// Background work gets what clients leave over, and the measure of that is how many of their requests are open.
// By Little's law this is their rate times their wait. So it is below one under a trickle, whatever the machine, and it
// grows with the load and with anything that makes requests slower: the lane, a disk, a follower, or the background work itself.
// What a lane spares is in inverse proportion to that number. journal/backfill.md has the measurements.

const (
	// idleJobs run at once on a lane that has fewer requests open than noClients. Any
	// other runs one at a time, which is nearly as quick and keeps its queues much shorter.
	idleJobs  = 3
	noClients = 0.01
	// Each count of open requests has this weight in their average.
	countWeight = 0.2
	// To run less than one job, a lane rests after each, at most this many times as long as the
	// job took. A job's time includes its waits for other nodes, so the pace falls when any of them is busy.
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
	open    float64 // clients' requests, on average
	steady  steadyJobs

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
	if account == l.lastAccount && l.Now()-l.switchedAt >= busyWindow || l.Now() >= l.busyUntil {
		return 0
	}
	return min(took*restFactor, maxRest)
}

// CountClients takes the number of clients' requests that are open. Call it at a steady pace.
func (l *Lane) CountClients(open int) {
	l.open += (float64(open) - l.open) * countWeight
	l.startJobs()
}

// Spare returns how much the lane has for background work. At 1 it runs a job all the time, and beyond that a job may have more under way.
func (l *Lane) Spare() float64 { return max(idleJobs/max(l.open, 1), 1.0/(restFactor+1)) }

// rest returns the pause that follows a job.
func (l *Lane) rest(took time.Duration) time.Duration {
	return min(time.Duration(float64(took)*max(1/l.Spare()-1, 0)), maxRest)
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
	for !l.held && len(l.waiting) > 0 && (l.running == 0 || l.running < idleJobs && l.open < noClients) {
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
