package sched

import "time"

const (
	// A lane with fewer requests open on average has no clients.
	noClients = 0.01
	// Each count of open requests has this weight in their average.
	countWeight = 0.2
	// A lane is busy if it served this many requests in the last window.
	busyRequests = 20
	busyWindow   = 500 * time.Millisecond
)

// Load is what a lane's owner finds at a tick.
type Load struct {
	// Open counts the clients' requests that have yet to be answered.
	Open int
	// Behind says that a queue stands on the lane, and Refused is the part of the writes that are turned away for that.
	Behind  bool
	Refused float64
	// EngineBehind says that the storage engine has writes refused, or is close to that.
	EngineBehind bool
	// LinksFull says that the node has more to send than its links carry.
	LinksFull bool
}

// clients is what a lane knows of those that it serves.
type clients struct {
	load Load
	open float64 // requests, on average
	// rate is how many come in a second, on average. So many have arrived since it was last counted.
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

// SetLoad fits the classes' shares to the load. Call it at a steady pace.
func (l *Lane) SetLoad(load Load) {
	l.load = load
	l.open += (float64(load.Open) - l.open) * countWeight
	now := l.Now()
	passed := now - l.countedAt
	if passed > 0 {
		l.rate += (float64(l.arrived)/passed.Seconds() - l.rate) * countWeight
		l.arrived, l.countedAt = 0, now
	}
	l.adjustAllowance()
	l.tickJobs(passed)
	l.dropEndedReads()
}

// Deserted reports whether the lane has next to no clients.
func (l *Lane) Deserted() bool { return l.open < noClients }
