package host

import (
	"slices"
	"sync/atomic"
	"time"
)

// The catalog spreads leaders by their load, as if all machines were as quick as each other and all nodes led their
// part. A slower machine that also stands in for a peer can then fall behind while another node with the same shards has
// time to spare. So a lane that stays behind cedes its leaderships to such nodes, one at a time, and its node wants none
// back until it has been at ease for a while. journal/cluster/slow-machines.md has the measurements.

const (
	// Each tick has this weight in a lane's usual delay, and counts for at most mostTickDelay. So one stall cedes nothing.
	delayWeight, mostTickDelay = 0.05, 30 * time.Millisecond
	// A lane cedes from the first of these usual delays on. A node is at ease while all its lanes are below the second.
	cedingDelay, easeDelay = 10 * time.Millisecond, 5 * time.Millisecond
	// From this one on it cedes even its last busy shard.
	farBehindDelay = 25 * time.Millisecond
	// It takes this long to see what a hand-over has gained.
	cedeInterval = 1500 * time.Millisecond
	// The node wants nothing back until it has been at ease for the first of these times, but at most for the second.
	easeBeforeReturn, longestCeded = time.Minute, 5 * time.Minute
	// Nodes that are nearer than this are taken to share one machine, where a hand-over would gain nothing.
	leastCedingTrip = time.Millisecond
)

// ceder decides when one lane cedes a leadership.
type ceder struct {
	// These are durations, which the control lane reads. The lane has never ceded while cededAt is 0.
	usualDelay, cededAt atomic.Int64
}

// tick takes how long work has waited for the lane, and the network's round trip. It calls cede if a hand-over is due.
func (l *ceder) tick(now, delay, roundTrip time.Duration, cede func(farBehind bool) bool) {
	usual := time.Duration(l.usualDelay.Load())
	usual += time.Duration(float64(min(delay, mostTickDelay)-usual) * delayWeight)
	l.usualDelay.Store(int64(usual))
	due := usual >= cedingDelay && roundTrip >= leastCedingTrip && now-time.Duration(l.cededAt.Load()) >= cedeInterval
	if due && cede(usual >= farBehindDelay) {
		l.cededAt.Store(int64(now))
	}
}

// unhurried reports whether the lane can take its time in handing leaderships back, and could gain by that.
func (l *ceder) unhurried(roundTrip time.Duration) bool {
	return time.Duration(l.usualDelay.Load()) < easeDelay && roundTrip >= leastCedingTrip
}

// ease is what the control lane makes of all lanes' ceders.
type ease struct {
	// uneasyAt is when some lane was last not at ease, and idleAt when the node last had little work.
	uneasyAt, idleAt time.Duration
}

// staysCeded reports whether the node should still do without the leaderships that it ceded up to some time.
func (l *ease) staysCeded(cededAt, now time.Duration) bool {
	return cededAt > l.idleAt && now-cededAt < longestCeded && now-l.uneasyAt < easeBeforeReturn
}

// tickEase tells the peers whether this node could lead more, and whether it wants its own leaderships back.
func (c *control) tickEase(busy bool) {
	now, workers := c.Now(), c.host.workers
	uneasy := slices.ContainsFunc(workers, func(w *worker) bool {
		return time.Duration(w.ceder.usualDelay.Load()) >= easeDelay
	})
	if uneasy {
		c.ease.uneasyAt = now
	} else if !busy {
		c.ease.idleAt = now
	}
	ceding := slices.ContainsFunc(workers, func(w *worker) bool {
		return c.ease.staysCeded(time.Duration(w.ceder.cededAt.Load()), now)
	})
	unready := ceding || c.host.links.AnyDetoured() || c.keeper.Opening(now)
	if unready {
		c.monitor.NoteUnready(now)
	}
	c.monitor.SetAtEase(!uneasy && !unready)
}
