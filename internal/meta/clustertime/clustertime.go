// Package clustertime is the time of day that most of a cluster's nodes agree on.
//
// The catalog takes a vote among the clocks in the heartbeats, and tells every node the result. A node that the catalog
// has not told takes such a vote among its peers. There are three times, by what a wrong one would cost:
//
//   - The cluster time steers request ids (package idtime). A wrong one only gets an id refused, so a node that knows
//     no better supplies it from its own clocks.
//   - The sure time dates commits and backups' holds. A shard's time never goes back, so one wrong reading would
//     mislabel its changes for as long as it was wrong by. It is the cluster time, but a node has it only from a vote,
//     and only until one of its own clocks leaps.
//   - The agreed time deletes records and changes. Most of all the cluster's clocks have themselves shown it, and not
//     only most of those that are up. Nobody carries it forward by a clock of their own. It never passes
//     the Ceiling, so not even a jump of every clock advances it.
package clustertime

import (
	"sync/atomic"
	"time"
)

const (
	// tolerance is more than a heartbeat's delays can put into a vote. A wall clock that is nearer than this is the better guide.
	tolerance = 5 * time.Second
	// maxStride is how far a node's clocks may move between two of its ticks, and still be taken to have kept time.
	// A node cannot tell a longer pause from a jump of both its clocks, nor a suspension from a jump of its wall clock.
	maxStride = 3 * time.Second
)

// Own is a node's two clocks.
type Own interface {
	Now() time.Duration
	Wall() time.Time
}

// Instant is one reading of them.
type Instant struct {
	Now  time.Duration
	Wall time.Time
}

// At reads a node's clocks. It strips the monotonic reading that Go keeps in a time, by which it would be compared.
func At(own Own) Instant { return Instant{Wall: own.Wall().Round(0), Now: own.Now()} }

// Since goes by the clock that has run further.
func (i Instant) Since(earlier Instant) time.Duration {
	return max(i.Now-earlier.Now, i.Wall.Sub(earlier.Wall))
}

// LeaptSince reports whether a time that was known at an earlier instant can no longer be carried forward to this one.
func (i Instant) LeaptSince(earlier Instant) bool { return i.Since(earlier) > maxStride }

// SetSince reports whether the wall clock may have been set, forward or back, since an earlier instant.
func (i Instant) SetSince(earlier Instant) bool {
	return i.LeaptSince(earlier) || earlier.Wall.Sub(i.Wall) > maxStride
}

// Clock is one node's estimate. One goroutine sets it, and any may read it. Until it is set, it follows the wall clock.
type Clock struct {
	last    atomic.Pointer[setting]
	dispute atomic.Int64
	// agreed is in milliseconds since 1970. It stands still between tellings.
	agreed atomic.Int64
}

// setting is the cluster's time at an instant.
type setting struct {
	told time.Time
	at   Instant
}

// Set says what the cluster's time is at an instant, and how far clocks that may be right are ahead of it. It also
// gives the agreed time, unless there is no news of that. It must be repeated at every tick for the time to stay sure.
func (c *Clock) Set(told time.Time, dispute time.Duration, agreed time.Time, at Instant) {
	if agreed.UnixMilli() > 0 {
		c.agreed.Store(agreed.UnixMilli())
	}
	c.last.Store(&setting{told, at})
	c.dispute.Store(int64(dispute))
}

// Dispute returns how far clocks that may be right are ahead of the cluster's time.
func (c *Clock) Dispute() time.Duration { return time.Duration(c.dispute.Load()) }

// Agreed returns the last time that most clocks were said to have reached, or the start of 1970.
func (c *Clock) Agreed() time.Time { return time.UnixMilli(c.agreed.Load()) }

// Read returns the cluster's time, and whether that is sure.
func (c *Clock) Read(own Own) (now time.Time, sure bool) {
	last, at := c.last.Load(), At(own)
	if last == nil {
		return at.Wall, false
	}
	if now = last.told.Add(at.Now - last.at.Now); Error(at.Wall, now) == 0 {
		now = at.Wall
	}
	return now, !at.LeaptSince(last.at)
}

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
