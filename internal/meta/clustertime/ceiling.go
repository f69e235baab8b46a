package clustertime

import "time"

// maxShutdown is how much time a cluster believes to have passed while all of its machines were off.
// No clock can tell such a stop from a jump, so a longer one needs an operator's word.
const maxShutdown = 5 * time.Minute

// UsualHeadroomMs is how far the ceiling is above clocks that run evenly. Heartbeats give only its offset from there, to stay small.
const UsualHeadroomMs = int64(tolerance / time.Millisecond)

// Ceiling is the latest that the time of day can be, going by the time that monotonic clocks have seen pass. It stays
// a tolerance above clocks that run evenly. When they jump beyond it, it goes on as before, and so does all deleting.
//
// Its times are origins: what a clock read when its owner's monotonic clock read 0. model/clocks.pml has the rules.
type Ceiling struct {
	// Origin is zero until Recover is called.
	Origin time.Time
	at     time.Duration
}

// Recover takes up the ceiling from the nodes that have carried it forward. If there are none, it goes by the one that
// was logged last, which is zero in a new cluster. Clocks that had exceeded that one get no credit for a shutdown.
func (c *Ceiling) Recover(now time.Duration, cluster time.Time, carried []time.Time, logged time.Time, exceeded bool) {
	*c = Ceiling{Origin: logged, at: now}
	switch {
	case len(carried) > 0:
		c.Origin = later(logged, Median(carried))
	case logged.IsZero(), !exceeded && cluster.Sub(logged) <= maxShutdown:
		c.Accept(cluster)
	}
}

// Follow is called after each vote on the cluster's time, or by a node with its own. Only most clocks together can lower the ceiling,
// or a slow one that is mended would count as a jump.
func (c *Ceiling) Follow(now time.Duration, cluster time.Time, byMost bool) {
	// A monotonic clock may run a quarter slow, so a third more time may have passed than it shows. The gain is
	// more than that, or such a clock would never win back the headroom that a late heartbeat has cost it.
	gained, wanted := c.Origin.Add((now-c.at)/2), cluster.Add(tolerance)
	c.at = now
	switch {
	case c.Exceeded(cluster):
	case gained.Before(wanted):
		c.Origin = gained
	case byMost || c.Origin.Before(wanted):
		c.Origin = wanted
	}
}

// Exceeded reports whether the cluster's clocks have jumped beyond the ceiling.
func (c *Ceiling) Exceeded(cluster time.Time) bool {
	return !c.Origin.IsZero() && cluster.After(c.Origin)
}

// Accept takes the cluster's time for true.
func (c *Ceiling) Accept(cluster time.Time) { c.Origin = later(c.Origin, cluster.Add(tolerance)) }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
