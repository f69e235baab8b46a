package sched

import (
	"container/heap"
	"time"
)

// After runs f on the lane once d has passed, and never in this turn's timers.
func (l *Lane) After(d time.Duration, f func()) {
	l.timerN++
	heap.Push(&l.timers, timer{at: l.Now() + d, order: l.timerN, f: f})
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

type timers []timer

func (t timers) Len() int      { return len(t) }
func (t timers) Swap(i, j int) { t[i], t[j] = t[j], t[i] }
func (t timers) Less(i, j int) bool {
	return t[i].at < t[j].at || t[i].at == t[j].at && t[i].order < t[j].order
}
func (t *timers) Push(x any) { *t = append(*t, x.(timer)) }
func (t *timers) Pop() any {
	old, n := *t, len(*t)-1
	last := old[n]
	old[n], *t = timer{}, old[:n]
	return last
}
