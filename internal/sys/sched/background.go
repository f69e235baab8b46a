package sched

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
)

// Background work gets what clients leave over, and the measure of that is how many of their requests are open.
// By Little's law this is their rate times their wait. So it is below one under a trickle, whatever the machine, and it
// grows with the load and with anything that makes requests slower: the lane, a disk, a follower, or the background work itself.
// What a lane spares is in inverse proportion to that number. journal/indexes/backfill.md has the measurements.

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
	// LeastShare is the part of the time that this leaves it.
	LeastShare = 1.0 / (restFactor + 1)
	maxRest    = 2 * time.Second
	// A lane has clients if it served this many requests in the last window.
	busyRequests = 20
	busyWindow   = 500 * time.Millisecond
)

// pacer gives background work the time that clients leave over.
type pacer struct {
	background, steady, builds jobs
	allowance                  allowance
	// strained says that the storage engine is close to having writes refused.
	strained bool

	open float64 // clients' requests, on average
	// rate is how many of them come in a second, on average. So many have arrived since it was last counted.
	rate      float64
	arrived   int
	countedAt time.Duration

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
	l.arrived++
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
	if now := l.Now(); now > l.countedAt {
		l.rate += (float64(l.arrived)/(now-l.countedAt).Seconds() - l.rate) * countWeight
		l.countWaitingJobs(now - l.countedAt)
		l.arrived, l.countedAt = 0, now
	}
	l.adjustAllowance()
	l.startBackground()
	l.startBuilds()
}

// countWaitingJobs counts the waits of bulk jobs while they last, since a job that is held may never start.
func (l *Lane) countWaitingJobs(passed time.Duration) {
	count := func(q *jobs, class cause.Class) {
		why := cause.Pacing
		if l.steady.held {
			why = cause.EngineBehind
		} else if q.held {
			why = cause.LaneBusy
		}
		l.causes.Waits(class, why, len(q.waiting), passed)
	}
	count(&l.background, cause.Maintenance)
	count(&l.steady, cause.Copy)
	count(&l.builds, cause.Bulk)
}

// leftOver returns how much the lane has for background work. At 1 it runs a job all the time.
func (l *Lane) leftOver() float64 {
	if l.strained {
		return LeastShare
	}
	return max(idleJobs/max(l.open, 1), LeastShare)
}

// SetStrained says whether the storage engine is close to having writes refused. Bulk work then slows to a trickle,
// so that it is never the reason for that.
func (l *Lane) SetStrained(strained bool) { l.strained = strained }

// jobsAtOnce returns how many jobs of one kind may be under way.
func (l *Lane) jobsAtOnce() int {
	if l.open < noClients {
		return idleJobs
	}
	return 1
}

// Background runs job when the lane can spare the time. The job must call finish once.
func (l *Lane) Background(job func(finish func())) {
	l.background.waiting = append(l.background.waiting, job)
	l.After(0, l.startBackground)
}

// HoldBackground keeps further jobs from starting, or lets them.
func (l *Lane) HoldBackground(hold bool) {
	l.background.held = hold
	l.startBackground()
}

func (l *Lane) startBackground() {
	l.start(&l.background, (*Lane).jobsAtOnce, (*Lane).leftOver, maxRest)
}

// jobs are those of one kind of bulk work.
type jobs struct {
	// Each shard queues at most a few jobs for itself and one for each build, which bounds this.
	waiting []func(finish func())
	running int
	held    bool
}

// start begins as many jobs as may run at once. Each keeps its place for a while after it has finished,
// so that the place is in use for only a share of the time.
func (l *Lane) start(q *jobs, atOnce func(*Lane) int, share func(*Lane) float64, mostRest time.Duration) {
	for !q.held && len(q.waiting) > 0 && q.running < atOnce(l) {
		job, began := fifo.Pop(&q.waiting), l.Now()
		q.running++
		job(func() {
			rest := time.Duration(float64(l.Now()-began) * max(1/share(l)-1, 0))
			l.After(min(rest, mostRest), func() {
				q.running--
				l.start(q, atOnce, share, mostRest)
			})
		})
	}
}
