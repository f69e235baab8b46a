package dispatch

import (
	"sync/atomic"
	"time"
)

// A node that is suspected costs packets: pings, and copies of its calls for the other replicas. On a busy network,
// whose round trips come near half of Config.Silence, those packets make the round trips longer still, until every node
// is suspect most of the time. So a dispatcher waits a little longer after each false alarm, and slowly returns to
// Config.Silence. That settles at about two false alarms a second. journal/scale.md has the measurements.

const (
	// Each false alarm adds this to the patience, up to maxExtraPatience. With that a frozen node is still suspected
	// before its peers have replaced it.
	patiencePerAlarm = 5 * time.Millisecond
	maxExtraPatience = 45 * time.Millisecond
	// What was added wears off by 1 ms in so many.
	forgetOneIn = 100
)

// patience is how long a link waits before it pings, and again before it suspects its node.
// It is the same for all nodes, or a client of hundreds would have hundreds of times as many false alarms.
type patience struct {
	least time.Duration
	// wornOffAt is when it will be back at the least, in the dispatcher's time.
	wornOffAt atomic.Int64
}

func (p *patience) at(now time.Duration) time.Duration { return p.least + p.extra(now) }

func (p *patience) extra(now time.Duration) time.Duration {
	return max(time.Duration(p.wornOffAt.Load())-now, 0) / forgetOneIn
}

// falseAlarm says that a suspect has answered after all. Of two at the same instant, one may go uncounted.
func (p *patience) falseAlarm(now time.Duration) {
	p.wornOffAt.Store(int64(now + min(p.extra(now)+patiencePerAlarm, maxExtraPatience)*forgetOneIn))
}
