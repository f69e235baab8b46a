package router

import (
	"sync/atomic"
	"time"
)

// To doubt a node or a leader costs packets: pings, and copies of calls for the other replicas. On a network that is
// slow because it is busy, those packets make it slower still, until everybody is doubted most of the time. So a client
// waits a little longer after each false alarm, and slowly returns to its usual wait. journal/cluster/scale.md has the runs.

// What false alarms have added wears off by 1 ms in so many.
const forgetOneIn = 100

// Patience is a wait that grows with false alarms. It is safe for concurrent use.
// One serves for all nodes, or a client of hundreds would have hundreds of times as many false alarms.
type Patience struct {
	// Each false alarm adds PerAlarm to Least, up to MaxExtra.
	Least, PerAlarm, MaxExtra time.Duration
	// wornOffAt is when it will be back at the least.
	wornOffAt atomic.Int64
}

// At returns how long to wait.
func (p *Patience) At(now time.Duration) time.Duration { return p.Least + p.extra(now) }

func (p *Patience) extra(now time.Duration) time.Duration {
	return max(time.Duration(p.wornOffAt.Load())-now, 0) / forgetOneIn
}

// FalseAlarm says that an answer has come after all. Of two at the same instant, one may go uncounted.
func (p *Patience) FalseAlarm(now time.Duration) {
	p.wornOffAt.Store(int64(now + min(p.extra(now)+p.PerAlarm, p.MaxExtra)*forgetOneIn))
}
