package sched

import (
	"math"
	"time"
)

// After runs f on the lane once d has passed, and never in this turn's timers.
func (l *Lane) After(d time.Duration, f func()) { l.set(timer{at: l.Now() + d, f: f}) }

func (l *Lane) set(t timer) {
	l.timerN++
	t.order = l.timerN
	l.timers.push(t)
	l.nextTimer.Store(int64(l.timers[0].at))
	l.wakeAt.Store(int64(l.timers[0].at))
}

// Every runs f at each multiple of the interval. Lanes thus wake together,
// which lets their messages share frames.
func (l *Lane) Every(interval time.Duration, f func()) {
	l.set(timer{at: l.Now().Truncate(interval) + interval, periodic: true, f: func() {
		l.Every(interval, f)
		f()
	}})
}

// SetSlack lets the loop sleep for so long past the timers of Every. They still run as soon as it wakes for anything else.
func (l *Lane) SetSlack(slack time.Duration) {
	if slack != l.slack {
		l.slack = slack
		l.publishTimers()
	}
}

// publishTimers tells the loop when the next timer is due, and by when it must wake for that.
func (l *Lane) publishTimers() {
	next := time.Duration(math.MaxInt64)
	if len(l.timers) > 0 {
		next = l.timers[0].at
	}
	l.nextTimer.Store(int64(next))
	if l.slack > 0 && len(l.timers) > 0 {
		next = l.timers.firstOneOff(0, next+l.slack)
	}
	l.wakeAt.Store(int64(next))
}

// firstOneOff returns the time of the first timer that is not periodic in a part of the heap, or a limit if that is sooner.
func (h *timers) firstOneOff(root int, limit time.Duration) time.Duration {
	switch all := *h; {
	case root >= len(all) || all[root].at >= limit:
		return limit
	case !all[root].periodic:
		return all[root].at
	}
	return h.firstOneOff(2*root+2, h.firstOneOff(2*root+1, limit))
}

type timer struct {
	at       time.Duration
	order    uint64
	periodic bool
	f        func()
}

func (t timer) before(other timer) bool {
	return t.at < other.at || t.at == other.at && t.order < other.order
}

// timers is a binary heap. Package container/heap would allocate at every push and pop.
type timers []timer

func (h *timers) push(t timer) {
	*h = append(*h, t)
	for all, i := *h, len(*h)-1; i > 0 && all[i].before(all[(i-1)/2]); i = (i - 1) / 2 {
		all[i], all[(i-1)/2] = all[(i-1)/2], all[i]
	}
}

// pop removes the earliest timer, and returns its function.
func (h *timers) pop() func() {
	all, n := *h, len(*h)-1
	f := all[0].f
	all[0], all[n], *h = all[n], timer{}, all[:n]
	for i, child := 0, 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && all[child+1].before(all[child]) {
			child++
		}
		if !all[child].before(all[i]) {
			break
		}
		all[i], all[child] = all[child], all[i]
	}
	return f
}
