package cause

import (
	"iter"
	"sync/atomic"
	"time"
)

// Counter counts causes, from any goroutine and without allocating. Each lane has its own, so that cores do not share
// its memory. A nil Counter counts nothing.
type Counter struct {
	work    [shortages][classes]struct{ refusals, waits, waited atomic.Int64 }
	changes [leaderChanges]atomic.Int64
}

// Process counts for the code that runs on no lane: a node's ports, and the routing of clients' calls.
var Process Counter

// Refuse counts a refusal.
func (c *Counter) Refuse(class Class, why Shortage) {
	if c != nil {
		c.work[why][class].refusals.Add(1)
	}
}

// Wait counts a wait that has ended.
func (c *Counter) Wait(class Class, why Shortage, took time.Duration) { c.Waits(class, why, 1, took) }

// Waits counts n waits, which took some time each.
func (c *Counter) Waits(class Class, why Shortage, n int, each time.Duration) {
	if c != nil && n > 0 {
		c.work[why][class].waits.Add(int64(n))
		c.work[why][class].waited.Add(int64(n) * int64(max(each, 0)))
	}
}

// Change counts a step in a change of leader.
func (c *Counter) Change(why LeaderChange) {
	if c != nil {
		c.changes[why].Add(1)
	}
}

// Counts is a reading of some counters.
type Counts struct {
	work    [shortages][classes]Cost
	changes [leaderChanges]int64
}

// Cost is what a shortage has done to a class of work.
type Cost struct {
	Refusals, Waits int64
	Waited          time.Duration
}

// Key names a Cost.
type Key struct {
	Class Class
	Why   Shortage
}

// Add adds what a counter has counted so far.
func (c *Counts) Add(from *Counter) {
	for why := range shortages {
		for class := range classes {
			to, more := &c.work[why][class], &from.work[why][class]
			to.Refusals += more.refusals.Load()
			to.Waits += more.waits.Load()
			to.Waited += time.Duration(more.waited.Load())
		}
	}
	for why := range leaderChanges {
		c.changes[why] += from.changes[why].Load()
	}
}

// Cost returns one cost.
func (c *Counts) Cost(class Class, why Shortage) Cost { return c.work[why][class] }

// Changed returns how often one change has happened.
func (c *Counts) Changed(why LeaderChange) int64 { return c.changes[why] }

// Costs yields those that are not zero.
func (c *Counts) Costs() iter.Seq2[Key, Cost] {
	return func(yield func(Key, Cost) bool) {
		for why := range shortages {
			for class := range classes {
				if cost := c.work[why][class]; cost != (Cost{}) && !yield(Key{class, why}, cost) {
					return
				}
			}
		}
	}
}

// Changes yields every change of leader, with how often it has happened.
func (c *Counts) Changes() iter.Seq2[LeaderChange, int64] {
	return func(yield func(LeaderChange, int64) bool) {
		for why := range leaderChanges {
			if !yield(why, c.changes[why]) {
				return
			}
		}
	}
}
