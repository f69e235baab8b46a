// Package admission decides which of the clients' requests a lane refuses.
//
// A lane that stays behind gives its clients a quota: so many requests a tick. Lookups draw on it
// first, writes get the rest, and backfills wait. The quota follows what the lane can do, not what
// it is offered, so refusals end as soon as the load falls. A refusal costs next to nothing.
// Work from peers was admitted elsewhere, and is never refused.
//
// A lane that falls behind under a load that it has lately carried is far more patient. Its clients are not the cause, and
// what is, such as a failover or a slow machine, soon passes or has the lane's shards handed over. Longer turns also cost
// less for each request, so a queue that stands need not grow. journal/cluster/one-scheduler.md has the measurements.
package admission

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

const (
	// DefaultShedAfter is how long work may wait for a lane before writes are refused.
	DefaultShedAfter = 8 * time.Millisecond
	// A lookup waits at every hop, so while there are lookups the delay is steered to a fraction
	// of that. Without any it may be as many times more: a bulk load makes its own queue, and limits it too.
	leeway = 4
	// Across a slow network a short queue is lost in the time on the wire, and refusing work to avoid it helps nobody.
	// So work may also wait for this many of the network's round trips, up to mostShedAfter. See journal/cluster/slow-machines.md.
	shedAfterTrips, mostShedAfter = 16, 128 * time.Millisecond
	// Refusing lookups does little for a lane that spends its time on other things, or is kept from its CPU. Lookups
	// overtake that work, too. So there they are refused only at this delay, and as many ticks' worth may queue.
	lightLookupsDelay, lightLookupsQueued = 500 * time.Millisecond, 20
	// A hiccup is not overload: a quota is set after so many ticks in a row at the longest of those delays, or after
	// more of them at less. A collection can keep a busy lane 10 or 20 ms behind for a third of a second.
	overloadTicks = 4
	// After a failover a lane has this long to work off the requests that have waited, but only once in burstInterval.
	burstTime, burstInterval = 2 * time.Second, 10 * time.Second
	// A load is familiar up to this many times what the lane has lately carried without a queue. Each tick has this weight in that.
	familiarFactor, carriedWeight = 1.5, 0.02
	// Under such a load a quota is set once work has waited so many times shedAfter for the burstTime, or at once at the second.
	familiarWait, hopelessDelay = 8, time.Second
	// At each tick it shrinks by between one and maxCuts times `cut`, or grows by `growth`.
	cut, maxCuts = 0.04, 4
	growth       = 0.02
	// After so many ticks in a row with next to no delay, it is far below what the lane can do. Each further one adds `growth` to the pace, up to this.
	calmTicks, mostGrowth = 8, 0.25
	// It is not cut while the delay falls to this part of itself from tick to tick. The queue is draining then, and is soon gone.
	draining = 0.85
	// It leaves lookups one part in so many of what the lane has lately carried. A part of what is offered would grow with the crowd.
	// A lane that has carried less, as after a start, counts as having carried leastCarried requests a tick.
	leastShare, leastCarried = 10, 512
	// It is lifted once it is so many times what is offered.
	ample = 1.25
	// Between ticks, no more than so many times the quota may queue for the lane.
	writesQueued, lookupsQueued = 1, 4
	// A quota takes most of a second to set in, and a surge brings seconds of work meanwhile. Working that off makes the lane miss heartbeats
	// and leases, after which each request costs more. So in a surge no more than so many times what it has carried in a tick may be open.
	surgeWritesOpen, surgeLookupsOpen = 5, 10
	// A tick is late so many intervals after the last.
	lateTicks = 2
	// The quota is not cut below this part of what the lane answers. A delay is then the doing of requests that it has already taken.
	leastOfAnswered = 0.5

	// So few clients are never refused, however slow the lane: they are not the
	// cause, and turning them away would not help. For lookups it is lookupsQueued times as many.
	fewOpen = 64

	// A transaction with more parts than this is large. Even a few of those make more work than their rounds have time for, and
	// are then made again. So a lane that has had a queue within queuedTicks takes none while it has maxParts of theirs open.
	smallParts, maxParts, queuedTicks = 4, 256, 10

	// Beyond this all but light accounts are refused. One account can reach it by itself.
	maxBacklog = 1 << 15
	// Beyond these everything is refused, and all writes.
	fullBacklog   = maxBacklog * 3 / 2
	maxLogBacklog = 64 << 20

	// Shares are in thousandths.
	whole = 1000
)

// Controller is one lane's judgement of its load. The atomic fields are used off the lane.
type Controller struct {
	seed uint64
	// shedAfter is leastShedAfter, or more on a slow network.
	shedAfter, leastShedAfter time.Duration
	// lookupsAreLight says that lookups take only a small part of the lane's time.
	lookupsAreLight bool
	// overdue counts the ticks in a row that were behind, each by its share of shedAfter times the leeway.
	overdue float64
	// helpless counts those beyond the leeway although no write was taken.
	helpless float64
	// carried is how many requests a tick it has lately served without a queue. It was last short of familiarWait at bearableAt.
	carried    float64
	bearableAt time.Duration
	quota      float64 // infinite while the lane keeps up
	tickedAt   time.Duration
	// lastDelay is that of the last tick, and grown counts the ticks in a row with next to none.
	lastDelay time.Duration
	grown     int
	peers     Peers
	// No quota is set before burstUntil, and no other burst is allowed for before nextBurst.
	burstUntil, nextBurst time.Duration

	lookups, writes demand
	open            atomic.Int32 // clients' requests that are not yet answered
	drawn           atomic.Uint64
	// parts counts those of the large transactions among them. sinceQueue counts the ticks since work last waited for shedAfter.
	parts, sinceQueue atomic.Int32
	// done counts the answers since the last tick, and answered is how many a tick has lately had.
	done     atomic.Int32
	answered float64
	// bearing says that only its patience with a familiar load or a burst keeps the lane from refusing.
	bearing atomic.Bool
	// surge is what Admit needs to find one by itself, when the next tick is late.
	surge atomic.Pointer[surgeBound]
	// swamped is what Helpless reports.
	swamped atomic.Bool
}

// New makes the controller of a lane whose work may wait for shedAfter before writes are refused.
func New(shedAfter time.Duration, seed uint64) *Controller {
	c := &Controller{shedAfter: shedAfter, leastShedAfter: shedAfter, seed: seed, quota: math.Inf(1)}
	c.sinceQueue.Store(queuedTicks)
	c.Tick(0, 0)
	return c
}

// demand is the requests of one kind.
type demand struct {
	arrived atomic.Int32 // since the last tick
	refused atomic.Int32 // the share that is to be
	backlog atomic.Int32 // of the lane, at which all are
	offered float64      // in a tick, lately
}

func (d *demand) measure(ticks float64) {
	d.offered += (float64(d.arrived.Swap(0))/ticks - d.offered) / 2
}

func (d *demand) allow(quota, backlog float64) {
	d.backlog.Store(int32(min(max(backlog, 4*fewOpen), maxBacklog)))
	d.refused.Store(int32(whole * min(max(d.offered-quota, 0)/max(d.offered, 1), 1)))
}

// ExpectBurst says that a peer has gone down or turned sick. The requests that have waited for its shards will come all at once,
// beside the work of the elections. That queue ends by itself, so a lane that was keeping up refuses nothing for it.
func (c *Controller) ExpectBurst(now time.Duration) {
	if now >= c.nextBurst {
		c.burstUntil, c.nextBurst = now+burstTime, now+burstInterval
		c.carried *= familiarFactor // Its part of that peer's load is no doing of its clients either.
		c.boundSurge(false)
	}
}

// Peers is how things stand at the nodes that share a lane's shards.
type Peers struct {
	// Missing says that one is down or sick. The lane then has that one's load too, and may depend on a follower that
	// answers in bursts. To keep its queue as short as usual it would refuse most writes, of a load that it can carry.
	Missing bool
	// Helpless says that most of them stay behind though they take no writes of their own. They must follow this
	// lane's all the same, so it takes fewer. Otherwise they would refuse their lookups to make room for those.
	Helpless bool
}

// SetPeers takes what holds for the next tick.
func (c *Controller) SetPeers(peers Peers) { c.peers = peers }

// Helpless reports whether the lane stays behind, or refuses lookups, although it refuses all writes. It may be called off the lane.
func (c *Controller) Helpless() bool { return c.swamped.Load() }

// SetRoundTrip takes the usual time of a round trip between the cluster's nodes.
func (c *Controller) SetRoundTrip(trip time.Duration) {
	c.shedAfter = max(c.leastShedAfter, min(shedAfterTrips*trip, mostShedAfter))
}

// WeighLookups takes the part of the lane's time that lookups have had since the last tick, and how long reads wait
// behind each other, for the lane's time or for the disk.
func (c *Controller) WeighLookups(share float64, queue time.Duration) {
	const heavyShare = 0.4
	c.lookupsAreLight = share < heavyShare && queue < c.shedAfter*leeway
}

// Crowded reports whether the lane is behind, and lookups are much of the cause.
func (c *Controller) Crowded() bool { return !c.lookupsAreLight && (c.overdue >= 1 || c.Refusing()) }

// Delay takes how long work has waited for the lane, on average and at least, and returns what to give to Tick.
//
// Refusing cures no stall, so only a standing queue begins it. From then on the average is bounded too, but more
// loosely. If it had the same bound, a busy lane that had once begun to refuse would go on, at a load that it can carry.
func (c *Controller) Delay(average, standing time.Duration) time.Duration {
	if c.Refusing() {
		return max(standing, average/leeway)
	}
	return standing
}

// Tick takes how long work has waited for the lane since the last.
func (c *Controller) Tick(now, delay time.Duration) {
	ticks := max(float64(now-c.tickedAt)/float64(shard.TickInterval), 0.5)
	c.tickedAt = now
	if c.sinceQueue.Store(min(c.sinceQueue.Load()+1, queuedTicks)); delay >= c.shedAfter {
		c.sinceQueue.Store(0)
	}
	c.lookups.measure(ticks)
	c.writes.measure(ticks)
	c.answered += (float64(c.done.Swap(0))/ticks - c.answered) / 4
	offered, target := c.lookups.offered+c.writes.offered, c.shedAfter*leeway
	if c.lookups.offered >= 1 && !c.peers.Missing {
		target = c.shedAfter / leeway
	}
	// A lane that is far behind ticks seldom, so a tick counts for some that it missed. One stall is still a hiccup.
	ticks = min(ticks, overloadTicks/2)
	c.overdue += ticks * min(float64(delay)/float64(c.shedAfter*leeway), 1)
	if delay < target {
		c.overdue = 0
	}
	patient := c.bears(now, delay, offered) || now < c.burstUntil
	c.bearing.Store(patient && c.overdue >= overloadTicks)
	c.boundSurge(delay >= c.shedAfter/leeway && !c.familiar(offered) && now >= c.burstUntil)
	shedsLookups := c.lookups.refused.Load() > 0
	if c.familiar(offered) {
		target = c.shedAfter * leeway
	}
	lookupDelay, lookupQueue := c.shedAfter*leeway, float64(lookupsQueued)
	if c.lookupsAreLight {
		lookupDelay, lookupQueue = max(lookupDelay, lightLookupsDelay), lightLookupsQueued
	}
	c.helpless += ticks
	if delay < lookupDelay || c.writes.offered >= 1 && c.writes.refused.Load() < whole {
		c.helpless = 0
	}

	c.swamped.Store(shedsLookups || c.writes.refused.Load() == whole && delay >= c.shedAfter*leeway)
	switch {
	case shedsLookups:
		c.steer(delay, lookupDelay, offered, ticks)
	case c.peers.Helpless:
		delay = max(delay, 2*target)
		c.steer(delay, target, offered, ticks)
	case !math.IsInf(c.quota, 1), c.overdue >= overloadTicks && !patient:
		c.steer(delay, target, offered, ticks)
	}
	c.lastDelay = delay
	// The delay may be the doing of other nodes' writes, so lookups go only if it is long and lasts.
	if c.helpless < overloadTicks && !shedsLookups {
		c.quota = max(c.quota, c.lookups.offered)
	}
	c.quota = max(c.quota, min(c.lookups.offered, max(c.carried, leastCarried))/leastShare)
	c.lookups.allow(c.quota, lookupQueue*c.quota)
	c.writes.allow(c.quota-c.lookups.offered, writesQueued*c.quota)
}

// boundSurge takes whether the lane is behind under more than it has lately carried.
func (c *Controller) boundSurge(found bool) {
	c.surge.Store(&surgeBound{found: found, carried: c.carried, tickedAt: c.tickedAt, burstUntil: c.burstUntil})
}

// surgeBound is how things stood at the last tick.
type surgeBound struct {
	found                bool
	carried              float64
	tickedAt, burstUntil time.Duration
}

// overBound reports whether a surge has left too much open to take a request.
//
// A surge can keep the lane from its next tick for seconds, while another driver goes on reading the sockets. So once
// that tick is late, this finds the surge as the tick would: by more arrivals than are familiar for so long a time.
func (c *Controller) overBound(a Arrival) bool {
	s, ticksOpen := c.surge.Load(), float64(surgeLookupsOpen)
	if a.Write {
		ticksOpen = surgeWritesOpen
	}
	if float64(c.Open()) <= ticksOpen*max(s.carried, leastCarried) {
		return false
	}
	if s.found || a.Clock == nil {
		return s.found
	}
	now, arrived := a.Clock.Now(), c.lookups.arrived.Load()+c.writes.arrived.Load()
	ticks := float64(now-s.tickedAt) / float64(shard.TickInterval)
	return ticks >= lateTicks && now >= s.burstUntil && float64(arrived) >= ticks*familiarFactor*s.carried
}

// steer moves the quota towards that at which the delay is the target.
func (c *Controller) steer(delay, target time.Duration, offered, ticks float64) {
	if delay >= target {
		c.quota, c.grown = min(c.quota, offered), 0
		if c.writes.refused.Load() == whole { // Or they would be let in again whenever the lookups ebb for a tick.
			c.quota = min(c.quota, c.lookups.offered)
		}
		if float64(delay) > draining*float64(c.lastDelay) {
			less := c.quota * math.Pow(1-cut*min(float64(delay)/float64(target), maxCuts), ticks)
			c.quota = max(less, min(c.quota, leastOfAnswered*c.answered))
		}
		return
	}
	if c.grown++; delay >= target/leeway {
		c.grown = 0
	}
	c.quota += c.quota*min(growth*float64(max(c.grown-calmTicks, 1)), mostGrowth) + 1
	if c.quota >= ample*offered {
		c.quota, c.grown = math.Inf(1), 0
	}
}

func (c *Controller) familiar(offered float64) bool { return offered < familiarFactor*c.carried }

// bears takes a tick, and reports whether the load is familiar and its delay has yet to become unbearable.
func (c *Controller) bears(now, delay time.Duration, offered float64) bool {
	if c.overdue == 0 && math.IsInf(c.quota, 1) {
		c.carried += (offered - c.carried) * carriedWeight
	}
	if delay < familiarWait*c.shedAfter {
		c.bearableAt = now
	}
	return c.familiar(offered) && now-c.bearableAt < burstTime && delay < hopelessDelay
}

// Refusing reports whether any writes are being refused.
func (c *Controller) Refusing() bool { return c.writes.refused.Load() > 0 && c.open.Load() > fewOpen }

// Strained reports whether the lane refuses writes, or has been behind for long enough to. Builds that it only follows must then slow down.
func (c *Controller) Strained() bool { return c.Refusing() || c.bearing.Load() }

// Load tells the lane's scheduler what the last tick has found.
func (c *Controller) Load() sched.Load {
	load := sched.Load{Open: c.Open(), Behind: c.overdue >= 1}
	if c.Refusing() {
		load.Refused = float64(c.writes.refused.Load()) / whole
	}
	return load
}

// Arrival is a client's request, and the queues that it meets.
type Arrival struct {
	Write bool
	// Parts is 0 unless it is a transaction or a transactional get.
	Parts int
	// Backlog is the work that waits for the lane, and LogBacklog the bytes that wait for the disk.
	Backlog, LogBacklog int
	// EngineBehind is the share of writes, from 0 to 1, that the engine wants refused. It is 0 for a lookup.
	EngineBehind float64
	// Light reports whether the load is another account's doing. It is asked only before a refusal.
	Light func() bool
	// Clock, unless nil, is read while very many requests are open.
	Clock interface{ Now() time.Duration }
}

// Refusal says why a request is not taken.
type Refusal struct {
	Why cause.Shortage
	// Chance is for telling the client when to try again.
	Chance *rand.Rand
}

// Admit decides whether to take a request, which must then be passed to Done. It runs off the lane.
func (c *Controller) Admit(a Arrival) (admitted bool, refusal Refusal) {
	if share, why := c.refusedShare(a); share > 0 {
		chance := rand.New(rand.NewPCG(c.drawn.Add(1), c.seed))
		if chance.IntN(whole) < share {
			return false, Refusal{why, chance}
		}
	}
	if c.open.Add(1); a.Parts > smallParts {
		c.parts.Add(int32(a.Parts))
	}
	return true, Refusal{}
}

// Done says that a request which was admitted has been answered.
func (c *Controller) Done() {
	c.open.Add(-1)
	c.done.Add(1)
}

// DoneWithParts is Done for a request that may have had Parts.
func (c *Controller) DoneWithParts(parts int) {
	if c.Done(); parts > smallParts {
		c.parts.Add(-int32(parts))
	}
}

// Open returns how many requests are admitted and not yet answered.
func (c *Controller) Open() int { return int(c.open.Load()) }

func (c *Controller) refusedShare(a Arrival) (int, cause.Shortage) {
	kind, few := &c.lookups, lookupsQueued*fewOpen
	if a.Write {
		kind, few = &c.writes, fewOpen
	}
	kind.arrived.Add(1)
	forEngine := int(a.EngineBehind * whole)
	share, queued := max(int(kind.refused.Load()), forEngine), a.Backlog > int(kind.backlog.Load()) || c.overBound(a)
	switch {
	case a.Backlog > fullBacklog, a.Backlog > maxBacklog && !a.Light():
		return whole, cause.LaneQueue
	case a.Write && a.LogBacklog > maxLogBacklog:
		return whole, cause.LogBacklog
	case a.EngineBehind >= 1:
		return whole, cause.EngineBehind
	case a.Parts > smallParts && c.parts.Load() >= maxParts && c.sinceQueue.Load() < queuedTicks && !a.Light():
		return whole, cause.LaneBusy
	case c.Open() <= few, share == 0 && !queued, a.Light():
		return 0, cause.LaneBusy
	case queued:
		return whole, cause.LaneQueue
	case share == forEngine:
		return share, cause.EngineBehind
	}
	return share, cause.LaneBusy
}
