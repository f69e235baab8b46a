package host

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
)

// Nearly all the CPU of an idle node goes to waking up: for its ticks, and for each heartbeat of a peer. So a node that
// has had nothing to do for a while rests. Its ticks then have some slack, and mostly run when a heartbeat has woken it
// anyway. Requests and other timers are not delayed. journal/fleet-costs.md has the figures.

const (
	// restSlack is longer than a tick, so that a node which nothing wakes skips every other one.
	restSlack = shard.TickInterval * 6 / 5
	restAfter = 2 * time.Second
	// restWork is how many commands and barriers a node may have in that time. Readiness probes cause a few.
	restWork = 16
)

type rest struct {
	resting bool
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
	if calm && now-r.since < restAfter {
		return
	}
	r.since, r.work, r.version = now, c.work, c.View().Version
	if r.resting == calm {
		return
	}
	var slack time.Duration
	if r.resting = calm; calm {
		slack = restSlack
	}
	for _, p := range c.host.endpoints {
		p.lane.Post(func() { p.lane.SetSlack(slack) })
	}
}
