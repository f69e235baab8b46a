package host

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

// Nearly all the CPU of an idle node goes to waking up: for its ticks, and for each heartbeat of a peer. So a node that
// has had nothing to do for a while rests. Its ticks then have some slack, and mostly run when a heartbeat has woken it
// anyway. Requests and other timers are not delayed.
//
// From data format 4 on, a rest is deep: the node sends fewer heartbeats, and a lane whose replicas are all idle is
// ticked only along with those. journal/cluster/fleet-costs.md has the figures.

const (
	// restSlack is longer than a tick, so that a node which nothing wakes skips every other one.
	restSlack = shard.TickInterval * 6 / 5
	restAfter = 2 * time.Second
	// restWork is how many commands and barriers a node may have in that time. Readiness probes cause a few.
	restWork = 16
)

type restDepth int

const (
	noRest restDepth = iota
	lightRest
	deepRest
)

type rest struct {
	depth restDepth
	// The node's work and its view's version are compared with what they were at a time.
	since         time.Duration
	work, version uint64
	// Between two timed wake-ups, the lesser delay of the last two stands in. So one hiccup counts only once.
	timedAt, lastLate, leastLate time.Duration
}

// tickRest ends a rest at the first sign of work or of trouble.
func (c *control) tickRest() {
	r, now := &c.rest, c.Now()
	calm := c.work-r.work <= restWork && c.View().Version == r.version && c.monitor.AllWell() && c.Rejoining() == 0
	if !calm || now-r.since >= restAfter {
		r.since, r.work, r.version = now, c.work, c.View().Version
		c.setResting(calm)
	}
	c.lane.SetSlack(r.depth.slack(c.lane))
}

func (c *control) setResting(resting bool) {
	depth := deepRest
	if !resting {
		depth = noRest
	}
	if c.rest.depth == depth {
		return
	}
	c.rest.depth = depth
	c.monitor.SetResting(depth == deepRest, c.Now())
	for _, w := range c.host.workers {
		w.lane.Post(func() { w.rest = depth })
	}
}

// setSlack ends each of a worker's turns, since any event may have given a replica something to wait for.
func (w *worker) setSlack() {
	depth := w.rest
	if depth == deepRest && (!w.caller.Idle() || !w.replicas.Idle()) {
		depth = lightRest
	}
	w.lane.SetSlack(depth.slack(w.lane))
}

// slack returns how long a lane's next tick may be put off.
func (d restDepth) slack(clock sched.Clock) time.Duration {
	switch d {
	case deepRest:
		now := clock.Now()
		next := func(interval time.Duration) time.Duration { return now.Truncate(interval) + interval }
		return next(liveness.RestingInterval) - next(shard.TickInterval)
	case lightRest:
		return restSlack
	default:
		return 0
	}
}
