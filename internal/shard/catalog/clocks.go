package catalog

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// clockCall is how long a new leader waits to read the clock of every node that is up.
const clockCall = 2 * downAfter

// readClock takes the time in a fresh heartbeat, unless that may have been long on its way.
// One that is not whole was sent after the answer to the one before, so it is younger than the silence between them.
func (r *roll) readClock(c *contact, heartbeat *wire.Heartbeat) {
	if now := r.env.Now(); !heartbeat.Whole && now-c.at < downAfter {
		c.origin = time.UnixMilli(heartbeat.WallMs).Add(-now)
		if c.told = (time.Time{}); heartbeat.ToldAheadMs != nil {
			c.told = time.UnixMilli(heartbeat.WallMs + *heartbeat.ToldAheadMs).Add(-now)
		}
	}
}

// agreeOnTime takes the median of the clocks of the nodes that are up.
func (r *roll) agreeOnTime(view *topology.View) {
	now := r.env.Now()
	var origins, told []time.Time
	for node := range r.heard {
		if c := r.contact(node); !c.origin.IsZero() {
			origins = append(origins, c.origin)
			if !c.told.IsZero() {
				told = append(told, c.told)
			}
		}
	}
	r.agreedOrigin = clustertime.Agreed(origins, r.clocksWithASay(view))
	if !r.complete || len(origins) == 0 || len(origins) < len(r.heard) && now-r.started < clockCall {
		return
	}
	// Half of the clocks may not move the time by themselves, or nodes would draw ids by them.
	// But they may be right, so a caller that agrees with them is not refused.
	later := clustertime.Median(origins)
	if len(origins)%2 == 0 {
		origins = append(origins, r.castingVote(origins, told))
	}
	r.origin = clustertime.Median(origins)
	r.dispute = later.Sub(r.origin)
	// Even one may be right, though it is believed only as far as that costs nothing if it is not.
	for _, origin := range origins {
		if lead := origin.Sub(r.origin); lead <= schema.MaxMinorityLead {
			r.dispute = max(r.dispute, lead)
		}
	}
}

// castingVote is the cluster's time so far. A new leader takes it from the nodes that were told it, since its own node may have
// just started with a wrong clock. If none was, the earlier half wins: ids that are too old cost nothing later.
func (r *roll) castingVote(origins, told []time.Time) time.Time {
	switch {
	case !r.origin.IsZero():
		return r.origin
	case len(told) > 0:
		return clustertime.Median(told)
	}
	return slices.MinFunc(origins, time.Time.Compare)
}

// clocksWithASay counts the clocks of which most must have reached the agreed time.
// Nodes that are long gone have no say, but one node is never most of a cluster that has had three.
func (r *roll) clocksWithASay(view *topology.View) int {
	present := 0
	for _, n := range view.Nodes() {
		if n.State == api.Node_ACTIVE || r.heard.up(n.Id) {
			present++
		}
	}
	return max(present, min(view.Size(), api.DefaultReplicas))
}

// millis returns the time now by a clock with this origin, or 0 if the origin is not yet known.
func (r *roll) millis(origin time.Time) int64 {
	if origin.IsZero() {
		return 0
	}
	return origin.Add(r.env.Now()).UnixMilli()
}
