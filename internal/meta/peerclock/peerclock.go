// Package peerclock lets a leader measure time by other nodes' clocks. A hypervisor may pause a machine together
// with all its clocks, and nothing on that machine then shows that time has passed.
//
// Peers put a reading of their monotonic clocks into their answers to the leader's rounds. To time something, the leader
// keeps the [Readings] that it had heard when that began. Each was taken before the beginning, so a later reading less that
// one is at least the time that has passed, unless that peer was paused too. Nothing is supposed of what a clock did
// between its last reading and the beginning, and clocks need not agree.
//
// The package keeps no clock and does no I/O. model/pause.pml and model/thirdclock.pml check the rules, and
// journal/bugs/paused-clocks.md has the reasons.
package peerclock

import (
	"iter"
	"math"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// Interval is how often a leader that is timing things should ask. A time may come out too long by about as much.
	Interval = 100 * time.Millisecond
	// A reading is fresh for this long after it has arrived.
	freshFor = 250 * time.Millisecond
	// Readings are usually of use for no longer than this, which is the length of a source lease.
	usedFor = 2 * time.Second
	// A peer that has been silent for this long is taken to be down, and no longer merely late.
	awayAfter = 2 * time.Second

	// Unknown is a time that has no bound.
	Unknown = time.Duration(math.MaxInt64)
)

// Reading is what one node's clock showed. A clock begins again with each run of its node.
type Reading struct {
	Node api.NodeID
	Run  uint64
	Time time.Duration
}

// Readings are the last of each peer as of some moment. They never change. Nil stands for a moment that peers need not time.
type Readings struct {
	number uint64
	all    []Reading
	// fresh has a bit for each of those that had arrived lately, in their order.
	fresh uint64
}

// Earliest returns the earlier of two Readings of one Clocks. It is nil only if both are.
func Earliest(a, b *Readings) *Readings {
	if a == nil || b != nil && b.number < a.number {
		return b
	}
	return a
}

// Clocks is what one leader has heard. The zero Clocks has heard nothing.
type Clocks struct {
	peers []peer
	// last is what Read returned, or nil if anything has been heard since. reads counts the different ones.
	last  *Readings
	reads uint64
	// Some Readings may be in use until then.
	usedUntil time.Duration
}

type peer struct {
	Reading
	round uint64
	// The round was sent, and its answer arrived, at these times on the leader's clock.
	askedAt, heardAt time.Duration
	// Until then Readings may be in use that lack a fresh one of this peer.
	missedUntil time.Duration
	// Until upUntil some may be in use that began while it was up, or during which it has been heard.
	upUntil time.Duration
	chosen  bool
}

func (p *peer) fresh(now time.Duration) bool { return p != nil && now-p.heardAt < freshFor }

func (c *Clocks) peer(node api.NodeID) *peer {
	for i := range c.peers {
		if c.peers[i].Node == node {
			return &c.peers[i]
		}
	}
	return nil
}

// Hear takes a peer's answer to a round that was sent at askedAt.
func (c *Clocks) Hear(r Reading, round uint64, askedAt, now time.Duration) {
	p := c.peer(r.Node)
	switch {
	case p == nil:
		c.peers = append(c.peers, peer{missedUntil: c.usedUntil})
		p = &c.peers[len(c.peers)-1]
	case round <= p.round:
		return
	case r.Run != p.Run:
		p.missedUntil = c.usedUntil
	}
	p.Reading, p.round, p.askedAt, p.heardAt = r, round, askedAt, now
	p.upUntil = c.usedUntil
	c.last = nil
}

// Answered reports whether a node has answered a round, or a later one.
func (c *Clocks) Answered(node api.NodeID, round uint64) bool {
	p := c.peer(node)
	return p != nil && p.round >= round
}

// Fresh reports whether a node has been heard lately.
func (c *Clocks) Fresh(node api.NodeID, now time.Duration) bool { return c.peer(node).fresh(now) }

// Steady reports whether a node is Fresh, and was in all recent Readings. Any other would make times far too long.
func (c *Clocks) Steady(node api.NodeID, now time.Duration) bool {
	p := c.peer(node)
	return p.fresh(now) && now >= p.missedUntil
}

// Awaited reports whether a node lacks only an answer to be Steady.
func (c *Clocks) Awaited(node api.NodeID, now time.Duration) bool {
	if p := c.peer(node); p != nil {
		return !p.fresh(now) && now >= p.missedUntil
	}
	return !c.InUse(now)
}

// InUse reports whether anything has lately begun to be timed.
func (c *Clocks) InUse(now time.Duration) bool { return now < c.usedUntil }

// Read returns the Readings by which to time something that begins now.
func (c *Clocks) Read(now time.Duration) *Readings {
	c.usedUntil = now + usedFor
	for i := range c.peers {
		p := &c.peers[i]
		if !p.fresh(now) {
			p.missedUntil = c.usedUntil
		}
		if now-p.heardAt < awayAfter {
			p.upUntil = c.usedUntil
		}
	}
	if c.last == nil {
		c.reads++
		c.last = &Readings{number: c.reads, all: make([]Reading, len(c.peers))}
		for i := range c.peers {
			if c.last.all[i] = c.peers[i].Reading; c.peers[i].fresh(now) {
				c.last.fresh |= 1 << i
			}
		}
	}
	return c.last
}

// Choose says which peers Elapsed is to go by.
func (c *Clocks) Choose(chosen func(api.NodeID) bool) {
	for i := range c.peers {
		c.peers[i].chosen = chosen(c.peers[i].Node)
	}
}

// Expect returns a node's last reading, and about what its clock shows now. The node must have been heard.
func (c *Clocks) Expect(node api.NodeID, now time.Duration) (last Reading, present time.Duration) {
	p := c.peer(node)
	return p.Reading, p.Time + now - p.askedAt
}

// Until returns the time from some Readings until a later reading of one peer. It is Unknown if they lack that peer's run.
func (r *Readings) Until(later Reading) time.Duration {
	for _, earlier := range r.all {
		if earlier.Node == later.Node && earlier.Run == later.Run {
			return later.Time - earlier.Time
		}
	}
	return Unknown
}

// Elapsed returns the time from some Readings until a time on the leader's clock, by the fastest of the chosen peers.
// It is Unknown if there is none, or if the Readings lack one's present run.
func (c *Clocks) Elapsed(since *Readings, until time.Duration) time.Duration {
	return c.elapsedBy(func(p *peer) bool { return p.chosen }, since, until)
}

// ElapsedByAll is Elapsed by every peer that has answered a round. One that was late when the Readings were taken makes it too long.
func (c *Clocks) ElapsedByAll(round uint64, since *Readings, until time.Duration) time.Duration {
	return c.elapsedBy(func(p *peer) bool { return p.round >= round }, since, until)
}

func (c *Clocks) elapsedBy(counts func(*peer) bool, since *Readings, until time.Duration) time.Duration {
	longest, timed := time.Duration(0), false
	for i := range c.peers {
		p := &c.peers[i]
		if !counts(p) {
			continue
		}
		passed := since.Until(p.Reading)
		if passed == Unknown {
			return Unknown
		}
		longest, timed = max(longest, passed+until-p.askedAt), true
	}
	if !timed {
		return Unknown
	}
	return longest
}

// AtLeast returns a time that some peer, chosen or not, has shown to have passed from some Readings until a time on the
// leader's clock. So one that was not paused together with the chosen ones need be heard only once.
func (c *Clocks) AtLeast(since *Readings, until time.Duration) (longest time.Duration) {
	for i, earlier := range since.all {
		if p := &c.peers[i]; since.fresh&(1<<i) != 0 && p.Run == earlier.Run {
			longest = max(longest, p.Time-earlier.Time-freshFor+until-p.askedAt)
		}
	}
	return longest
}

// Missing yields the peers that a round has to wait for, if a pause of any two nodes is to show. There are none
// once two that can time all Readings in use have answered. Nor does it wait for one that was down for all of them.
func (c *Clocks) Missing(round uint64, now time.Duration) iter.Seq[api.NodeID] {
	return func(yield func(api.NodeID) bool) {
		witnesses := 0
		for i := range c.peers {
			if p := &c.peers[i]; p.round >= round && now >= p.missedUntil {
				witnesses++
			}
		}
		for i := 0; i < len(c.peers) && witnesses < 2; i++ {
			if p := &c.peers[i]; now < p.upUntil && p.round < round && !yield(p.Node) {
				return
			}
		}
	}
}
