// Package clustertime is the time of day that most of a cluster's nodes agree on.
//
// A base shard refuses a request id that is far ahead of its time, and a node draws ids for the callers that
// give none. By its own wall clock, one node that is set wrongly would fail those writes. So the catalog takes the median
// of the clocks in the heartbeats, and tells it to every node. No answer depends on it: it only steers new ids (package idtime).
package clustertime

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

// tolerance is more than a heartbeat's delays can put into the median. A wall clock that is nearer than this is the better guide.
const tolerance = 5 * time.Second

// Clock is one node's estimate. Any goroutine may use it. Until it is set, it follows the wall clock.
type Clock struct {
	// origin is the cluster's time, in nanoseconds since 1970, at which the monotonic clock read 0.
	origin, dispute atomic.Int64
}

// Set says what the cluster's time is at a reading of the monotonic clock, and how far clocks that may be right are ahead of it.
func (c *Clock) Set(told time.Time, dispute, now time.Duration) {
	c.origin.Store(told.Add(-now).UnixNano())
	c.dispute.Store(int64(dispute))
}

// Dispute returns how far clocks that may be right are ahead of the cluster's time.
func (c *Clock) Dispute() time.Duration { return time.Duration(c.dispute.Load()) }

// Read returns the cluster's time.
func (c *Clock) Read(own sched.Clock) time.Time {
	wall, origin := own.Wall(), c.origin.Load()
	if told := time.Unix(0, origin).Add(own.Now()); origin != 0 && told.Sub(wall).Abs() > tolerance {
		return told
	}
	return wall
}

// Median returns the middle one of some times, which it sorts. Of two it takes the later, which refuses less.
func Median(times []time.Time) time.Time {
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2]
}
