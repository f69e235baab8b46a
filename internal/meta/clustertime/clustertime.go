// Package clustertime is the time of day that most of a cluster's nodes agree on.
//
// A base shard refuses a request id that is far ahead of its time, and a node draws ids for the callers that
// give none. By its own wall clock, one node that is set wrongly would fail those writes. So the catalog takes the median
// of the clocks in the heartbeats, and tells it to every node. No answer depends on it: it only steers new ids (package idtime).
//
// Records expire by a more careful time, since a wrong one would delete them: one that most of all the
// cluster's clocks have reached, and not only most of those that are up. A node never supplies that from its own.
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
	// agreed is in milliseconds since 1970. It stands still between tellings.
	agreed atomic.Int64
}

// Set says what the cluster's time is at a reading of the monotonic clock, and how far clocks that may be right are ahead of it.
// It also gives the agreed time, unless the catalog knew none.
func (c *Clock) Set(told time.Time, dispute time.Duration, agreed time.Time, now time.Duration) {
	if agreed.UnixMilli() > 0 {
		c.agreed.Store(agreed.UnixMilli())
	}
	c.origin.Store(told.Add(-now).UnixNano())
	c.dispute.Store(int64(dispute))
}

// Dispute returns how far clocks that may be right are ahead of the cluster's time.
func (c *Clock) Dispute() time.Duration { return time.Duration(c.dispute.Load()) }

// Agreed returns the last time that most clocks were said to have reached, or the start of 1970.
func (c *Clock) Agreed() time.Time { return time.UnixMilli(c.agreed.Load()) }

// Read returns the cluster's time.
func (c *Clock) Read(own sched.Clock) time.Time {
	wall, origin := own.Wall(), c.origin.Load()
	if told := time.Unix(0, origin).Add(own.Now()); origin != 0 && Error(wall, told) != 0 {
		return told
	}
	return wall
}

// Told reports whether the clock has been set.
func (c *Clock) Told() bool { return c.origin.Load() != 0 }

// Error returns how far a wall clock is ahead of the cluster's time, or 0 if it is the better guide.
func Error(wall, told time.Time) time.Duration {
	if ahead := wall.Sub(told); ahead.Abs() > tolerance {
		return ahead
	}
	return 0
}

// Header names the cluster's time for a client, in milliseconds since 1970: on the catalog by gRPC, and on /healthz by HTTP.
// An id from far ahead would leave its write in doubt after any failover, since the refusal of a retry says nothing of the first try.
const Header = "Ledgerline-Time"

// Median returns the middle one of some times, which it sorts. Of two it takes the later, which refuses less.
func Median(times []time.Time) time.Time {
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2]
}

// Agreed returns the latest time that most of so many clocks have reached, or the zero time if too few of them are given. It sorts those.
func Agreed(times []time.Time, clocks int) time.Time {
	most := clocks/2 + 1
	if len(times) < most {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)-most]
}
