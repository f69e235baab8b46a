package expiry

import (
	"slices"
)

// schedule is a leader's timers for one field. Times are in seconds since 1970.
type schedule struct {
	field  string
	timers timers
	weight int // of the timers
	// Each record that expires before the horizon has a timer that is no later than
	// that, or is being looked at, or is still ahead of the scan.
	horizon  int64
	scanning bool
	cursor   []byte
	busy     bool
}

func (e *schedule) due(now int64) bool { return len(e.timers) > 0 && e.timers[0].at <= now }

type timer struct {
	at  int64
	key []byte
}

func (t timer) weight() int { return 1 + len(t.key)/timerBytes }

// timers is a heap.
type timers []timer

func (h timers) Len() int           { return len(h) }
func (h timers) Less(i, j int) bool { return h[i].at < h[j].at }
func (h timers) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timers) Push(t any)        { *h = append(*h, t.(timer)) }
func (h *timers) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
