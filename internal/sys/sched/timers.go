package sched

import "time"

// After runs f on the lane once d has passed, and never in this turn's timers.
func (l *Lane) After(d time.Duration, f func()) {
	l.timerN++
	l.timers.push(timer{at: l.Now() + d, order: l.timerN, f: f})
	l.nextTimer.Store(int64(l.timers[0].at))
}

// Every runs f at each multiple of the interval. Lanes thus wake together,
// which lets their messages share frames.
func (l *Lane) Every(interval time.Duration, f func()) {
	l.After(interval-l.Now()%interval, func() {
		l.Every(interval, f)
		f()
	})
}

type timer struct {
	at    time.Duration
	order uint64
	f     func()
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
