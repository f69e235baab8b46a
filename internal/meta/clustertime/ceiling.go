package clustertime

import (
	"cmp"
	"time"
)

// Negligible is about what the ceiling loses on its way to a node and back.
const Negligible = 100 * time.Millisecond

// ToldOffsetMs leaves out a negligible offset of the ceiling from the cluster's time, so that an idle node's heartbeats stay small.
func ToldOffsetMs(ms int64) int64 {
	if max(ms, -ms) <= Negligible.Milliseconds() {
		return 0
	}
	return ms
}

// LeastOffsetMs returns the least that an offset can have been which was told so. To take one that is left out for 0 would
// raise the ceiling, at every heartbeat, to clocks that have gained a little since the last.
func LeastOffsetMs(told int64) int64 { return cmp.Or(told, -Negligible.Milliseconds()) }

// Ceiling is the last time that a cluster has accepted, and all that its machines' uptimes have counted since. Nothing is
// deleted by a later one. No time of day raises it, so after a jump of the clocks deleting goes on as before. A time for
// which all machines were off cannot be told from a jump, and makes deleting as much later, until an operator accepts it.
//
// Its times are origins: what a clock read when its owner's monotonic clock read 0. model/clocks.pml has the rules.
type Ceiling struct {
	// Origin is zero while the ceiling is unknown.
	Origin time.Time
}

// Follow is for the catalog's leader, after each vote on the cluster's time. It takes the ceilings that the nodes carry,
// so that no one slow clock holds the time back, and the one that was logged last, which is zero in a new cluster.
func (c *Ceiling) Follow(cluster time.Time, byMost bool, carried []time.Time, logged time.Time) {
	switch {
	case !c.Origin.IsZero():
	case logged.IsZero():
		c.Origin = cluster
	default:
		c.Origin = logged
	}
	if len(carried) > 0 {
		c.Origin = later(c.Origin, Median(carried))
	}
	// A cluster that began with fast clocks would otherwise never be guarded. Only most clocks together can lower
	// the ceiling, or a slow one that is mended would count as a jump. A late heartbeat must not lower it either.
	if byMost && c.Origin.Sub(cluster) > tolerance {
		c.Origin = cluster
	}
}

// Hear is for a node that is told the ceiling and the cluster's time. It keeps its own unless the leader's is higher or the clocks have
// been set back, since each telling is late by its time on the way, and those would add up.
func (c *Ceiling) Hear(told, cluster time.Time) {
	if c.Origin.IsZero() || told.Sub(c.Origin) > Negligible || c.Origin.Sub(cluster) > tolerance {
		c.Origin = told
	}
}

// Exceeded reports whether the cluster's clocks are far enough beyond the ceiling to tell an operator.
func (c *Ceiling) Exceeded(cluster time.Time) bool {
	return !c.Origin.IsZero() && cluster.Sub(c.Origin) > tolerance
}

// Accept takes the cluster's time for true.
func (c *Ceiling) Accept(cluster time.Time) { c.Origin = later(c.Origin, cluster) }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
