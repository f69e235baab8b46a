package agent

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/clustertime"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A node dates no commit until it has the time from a vote (package clustertime), and it loses that time when one of
// its clocks leaps. The catalog tells it again, but writes must go on without the catalog. So meanwhile the agent reads
// its peers' clocks, and takes a vote itself.
//
// Two clocks that are wrong in turn must not make a majority. So a round ends if the node's own clock is set, and a
// clock that may have been set during the round counts only if it agrees with the node's own.

const (
	// minClocks is how many clocks a node reads, if the cluster has them, however few nodes share its shards.
	minClocks = 9
	// patientRounds is how many rounds must end without a majority, before fewer clocks are believed.
	patientRounds = 2
)

// clock is what the agent knows of the time. An origin is what a clock read when the node's monotonic clock read 0.
type clock struct {
	last clustertime.Instant
	// steadyFrom is when every round that is under way will have begun after the wall clock was last set.
	steadyFrom time.Duration
	// origin is that of the cluster's time, or zero.
	origin time.Time
	// former is what origin was before the last leap, or zero.
	former  time.Time
	dispute time.Duration
	// settled says that it comes from the catalog or from most clocks. Otherwise the agent asks on, and tells it to nobody.
	settled bool
	round   *clockRound
	// openRounds counts the rounds in a row that had an answer, but settled nothing.
	openRounds int
}

// clockRound is one reading of the peers' clocks. It lasts beatTimeout, which bounds the age of its answers.
type clockRound struct {
	id             uint64
	began, askedAt time.Duration
	peers          []api.NodeID
	// walls has the origins of the wall clocks that have answered, and told those of the cluster's time that came with them.
	walls map[api.NodeID]time.Time
	told  []time.Time
	// votes has those of walls that may make a majority.
	votes []time.Time
}

// readOwnClocks must be called before any use of the clock, since the process may have been paused just before.
func (a *agent) readOwnClocks() clustertime.Instant {
	at, last := clustertime.At(a.env), a.clock.last
	if at.LeaptSince(last) {
		a.clock = clock{dispute: a.clock.dispute, former: cmp.Or(a.clock.origin, a.clock.former)}
	}
	if at.SetSince(last) {
		a.clock.round, a.clock.steadyFrom = nil, at.Now+beatTimeout
	}
	a.clock.last = at
	return at
}

// toldAhead returns how many milliseconds the cluster's time is ahead of the wall clock, or nil if that is not settled.
func (a *agent) toldAhead(at clustertime.Instant) *int64 {
	if !a.clock.settled {
		return nil
	}
	return new(a.clock.origin.Add(at.Now).UnixMilli() - at.Wall.UnixMilli())
}

// hearTime takes the time from the answer to a heartbeat, unless that sat in the socket of a frozen node.
func (a *agent) hearTime(reply *wire.CatalogReply) {
	told := reply.GetClusterTimeMs()
	if told == 0 {
		return
	}
	at := a.readOwnClocks()
	if at.Since(clustertime.Instant{Now: a.sentAt, Wall: a.sentWall}) > beatTimeout {
		return
	}
	var agreed time.Time
	if behind := reply.AgreedBehindMs; behind != nil {
		agreed = time.UnixMilli(told - *behind)
	}
	a.clock = clock{
		last: at, steadyFrom: a.clock.steadyFrom, settled: true,
		origin: time.UnixMilli(told).Add(-at.Now), dispute: time.Duration(reply.ClockDisputeMs) * time.Millisecond,
	}
	if version.Has(a.env.View().Format, version.TimeCeiling) {
		atBoot := time.UnixMilli(told).Add(-a.env.Uptime())
		a.ceiling.Hear(atBoot.Add(time.Duration(reply.CeilingOffsetMs)*time.Millisecond), atBoot)
		a.env.KeepCeiling(a.ceiling.Origin)
	}
	a.publishTime(at, agreed)
}

// carryCeiling returns the present ceiling, for the catalog's leader, or the zero time if the node has none.
// It goes by the machine's uptime, which also counts a suspension, and the time between two runs of the node.
func (a *agent) carryCeiling() time.Time {
	if a.ceiling.Origin.IsZero() || version.Lacks(a.env.View().Format, version.TimeCeiling) {
		return time.Time{}
	}
	return a.ceiling.Origin.Add(a.env.Uptime())
}

func (a *agent) publishTime(at clustertime.Instant, agreed time.Time) {
	if c := &a.clock; !c.origin.IsZero() {
		a.env.SetClusterTime(c.origin.Add(at.Now), c.dispute, agreed, at)
	}
}

// tickClock keeps the time sure, or asks for it.
func (a *agent) tickClock() {
	at, c := a.readOwnClocks(), &a.clock
	a.publishTime(at, time.Time{})
	if c.round != nil && at.Now-c.round.began >= beatTimeout {
		a.countClocks(at, true)
		c.round = nil
	}
	if c.settled {
		return
	}
	if version.Lacks(a.env.View().Format, version.TimeFromPeers) {
		a.estimateTime(at)
		return
	}
	if c.round == nil {
		c.round = &clockRound{id: a.env.Rand().Uint64() | 1, began: at.Now, peers: a.clockPeers(), walls: map[api.NodeID]time.Time{}}
	} else if at.Now-c.round.askedAt < retryAfter {
		return
	}
	c.round.askedAt = at.Now
	for _, node := range c.round.peers {
		if _, answered := c.round.walls[node]; !answered {
			a.tellClock(node, &wire.ClockReading{Asks: c.round.id})
		}
	}
	a.countClocks(at, false) // The node may have no peers.
}

// estimateTime is for an upgrade, during which peers cannot be asked. If the catalog stays silent, the node goes on
// as those of version 0.1.0 beside it do: from the time that it was last told, or else by its wall clock.
func (a *agent) estimateTime(at clustertime.Instant) {
	if c := &a.clock; c.origin.IsZero() && at.Now >= c.steadyFrom+beatTimeout && !a.led() {
		c.origin = cmp.Or(c.former, at.Wall.Add(-at.Now))
		a.publishTime(at, time.Time{})
	}
}

// clockPeers returns the nodes that share a shard with this one, since one of them is up if it leads any, and a few more.
func (a *agent) clockPeers() []api.NodeID {
	view, nodes := a.env.View(), map[api.NodeID]bool{a.Node.Id: true}
	for s := range view.ShardsOn(a.Node.Id) {
		for _, m := range s.Members {
			nodes[m.Node] = true
		}
	}
	for _, n := range view.Nodes() {
		if len(nodes) < minClocks && n.State == api.Node_ACTIVE {
			nodes[n.Id] = true
		}
	}
	delete(nodes, a.Node.Id)
	return slices.Sorted(maps.Keys(nodes))
}

func (a *agent) tellClock(node api.NodeID, reading *wire.ClockReading) {
	a.tell(node, &wire.CatalogRequest{Op: &wire.CatalogRequest_Clock{Clock: reading}})
}

// hearClock answers a peer's question, or counts its answer.
func (a *agent) hearClock(from api.NodeID, reading *wire.ClockReading) {
	at := a.readOwnClocks()
	if reading.Asks != 0 {
		a.tellClock(from, &wire.ClockReading{
			Answers: reading.Asks, WallMs: at.Wall.UnixMilli(), ToldAheadMs: a.toldAhead(at), Unsteady: at.Now <= a.clock.steadyFrom,
		})
		return
	}
	r := a.clock.round
	if r == nil || reading.Answers != r.id || at.Now-r.began > beatTimeout || !slices.Contains(r.peers, from) || !r.walls[from].IsZero() {
		return
	}
	r.walls[from] = time.UnixMilli(reading.WallMs).Add(-at.Now)
	if !reading.Unsteady || clustertime.Error(time.UnixMilli(reading.WallMs), at.Wall) == 0 {
		r.votes = append(r.votes, r.walls[from])
	}
	if reading.ToldAheadMs != nil {
		r.told = append(r.told, time.UnixMilli(reading.WallMs+*reading.ToldAheadMs).Add(-at.Now))
	}
	a.countClocks(at, false)
}

// countClocks takes the time that most clocks show. Once a round is over, it makes do with the time that its peers
// know. If none knows it, it goes by the clocks that there are in the end, but never by its own alone.
func (a *agent) countClocks(at clustertime.Instant, over bool) {
	c, r := &a.clock, a.clock.round
	own := at.Wall.Add(-at.Now)
	origin, byMost := clustertime.Vote(append(slices.Clone(r.votes), own), len(r.peers)+1, clustertime.EarlyMedian(r.told))
	switch {
	case byMost || over && len(r.told) > 0:
		c.origin, c.settled, c.round = origin, true, nil
	case over && len(r.walls) == 0:
		c.openRounds = 0
	case over:
		if c.openRounds++; c.openRounds >= patientRounds {
			walls := append(slices.Collect(maps.Values(r.walls)), own)
			origin = clustertime.EarlyMedian(walls)
			// The vote takes the earlier of two halves, but callers may rightly go by the later.
			c.origin, c.dispute = origin, max(clustertime.Median(walls).Sub(origin), 0)
		}
	}
	a.publishTime(at, time.Time{})
}
