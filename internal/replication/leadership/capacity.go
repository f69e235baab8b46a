package leadership

import (
	"math"
	"time"
)

const (
	// Each tick has this weight in a lane's usual delay, and counts for at most mostTickDelay. So one stall moves nothing.
	delayWeight, mostTickDelay = 0.05, 30 * time.Millisecond
	// Where all nodes stall often, each lane is late for a second or two in turn. So it judges and gives this many times more slowly.
	noisyPace = 4
	// A usual delay under the first of these counts as none. From the second on the lane is late.
	noDelay, lateDelay = 5 * time.Millisecond, 10 * time.Millisecond
	// A lane that refuses requests keeps its queue short by that, so such a tick counts for this much at least.
	refusingDelay = 2 * lateDelay
	// A lane that works for the first of these shares of its time tells at least the second delay.
	// It would soon have that if it were given more, so only a lane that is far behind gives it any.
	fullShare, fullDelay = 0.85, 9 * time.Millisecond

	// A limit holds for the first of these times after the lane last gave load away. If it does that again soon after, the
	// next holds twice as long, or four times under load, where each hand-over costs a shard its caches and its leases.
	firstHold, longestHold = 5 * time.Second, 10 * time.Minute
	relapseWithin          = 30 * time.Second
	// A peer that falls sick meanwhile may have caught the trouble with the load. So the hold then lasts up to this long.
	holdBesideSick = time.Minute
)

// Load is in requests and commands a second.
type Load = uint32

// Unlimited is the room of a lane that knows of no limit.
const Unlimited = Load(math.MaxUint32)

// Room is what a lane tells its peers.
type Room struct {
	// Delay is how long its work usually waits.
	Delay time.Duration
	// Load is how much more it can lead.
	Load Load
}

// Ample is the Room of a lane that is well, or has said nothing.
var Ample = Room{Load: Unlimited}

// Signs are what a lane has measured in one tick.
type Signs struct {
	// Delay is how long work has waited for the lane, or its reads for the disk.
	Delay time.Duration
	// Working is the share of its time in which it has had work.
	Working float64
	// Refusing says that it refuses requests for lack of time.
	Refusing bool
	// Noisy says that its node and the peers all stall often, and about equally.
	Noisy bool
	// Robbed says that its node's host takes far more of the CPU than is usual among that noise.
	Robbed bool
	// Sick says that its node is far slower than its peers, and PeerSick that one of those is.
	Sick, PeerSick bool
	// Load is that of all the shards that it leads, and Busiest that of one.
	Load, Busiest Load
	// Replicas counts those that it has, in any role.
	Replicas int
}

func (s Signs) pace() time.Duration {
	if s.Noisy && !s.Robbed {
		return noisyPace
	}
	return 1
}

// capacity is what a lane has learnt of how much it can lead.
type capacity struct {
	usualDelay   time.Duration
	usualWorking float64
	// limit counts only while limited is set.
	limit   Load
	limited bool
	// The limit was last set at limitedAt, and lasts for hold. The one before it ended at liftedAt.
	limitedAt, hold, liftedAt time.Duration
}

func (c *capacity) measure(s Signs, now time.Duration) {
	delay := min(s.Delay, mostTickDelay)
	c.usualWorking += (s.Working - c.usualWorking) * delayWeight
	if s.Refusing {
		delay = max(delay, refusingDelay)
	}
	c.usualDelay += time.Duration(float64(delay-c.usualDelay)*delayWeight) / s.pace()

	hold := c.hold
	if s.PeerSick {
		hold = max(hold, holdBesideSick)
	}
	if now-c.limitedAt >= hold {
		c.lift(now)
	}
}

// lower says that the lane could not lead some load, and should keep to less.
func (c *capacity) lower(failed, limit Load, now time.Duration) {
	switch {
	case c.limited:
		limit = min(limit, c.limit)
	case c.hold == 0 || now-c.liftedAt > max(relapseWithin, c.hold):
		c.hold = firstHold
	case now-c.limitedAt < c.hold: // The last was cut short for a peer's sake, so this is no relapse.
	case failed >= busyLoad:
		c.hold = min(4*c.hold, longestHold)
	default:
		c.hold = min(2*c.hold, longestHold)
	}
	c.limit, c.limited, c.limitedAt = limit, true, now
}

// prolong has the hold of a limit begin again.
func (c *capacity) prolong(now time.Duration) {
	if c.limited {
		c.limitedAt = now
	}
}

func (c *capacity) lift(now time.Duration) {
	if c.limited {
		c.limited, c.liftedAt = false, now
	}
}

// expectedDelay is what a shard that came to the lane would meet.
func (c *capacity) expectedDelay() time.Duration {
	if c.usualWorking >= fullShare {
		return max(c.usualDelay, fullDelay)
	}
	return c.usualDelay
}

func (c *capacity) room(s Signs) Room {
	room := Ample
	if delay := c.expectedDelay(); delay >= noDelay {
		room.Delay = delay.Truncate(time.Millisecond)
	}
	switch {
	case s.Refusing || s.Sick:
		room.Load = 0
	case c.limited:
		room.Load = c.limit - min(s.Load, c.limit)
	}
	return room
}
