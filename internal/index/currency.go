package index

import (
	"math"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// Lag and leases need no synchronized clocks. Both count from when this leader
// sent a fetch, and hold once the entries reflect its confirmed answer.

const never = time.Duration(-1)

// stamp is when a fetch was sent, and whether its answer was a lease.
type stamp struct {
	sentAt   time.Duration
	sentWall time.Time
	lease    bool
}

// currency is what the stamps of one source, or of all, have proved.
type currency struct {
	currentAt  time.Duration
	leasedAt   time.Duration
	leasedWall time.Time
}

var unproved = currency{currentAt: never, leasedAt: never}

func (c *currency) prove(s *stamp) {
	c.currentAt = max(c.currentAt, s.sentAt)
	if s.lease && s.sentAt > c.leasedAt {
		c.leasedAt, c.leasedWall = s.sentAt, s.sentWall
	}
}

// leased goes by whichever clock has run further, since the monotonic one stops
// while a machine is suspended.
func (c currency) leased(now time.Duration, wall time.Time) bool {
	return c.leasedAt != never && now-c.leasedAt < wire.LeaseTime && wall.Sub(c.leasedWall) < wire.LeaseTime
}

// oldest returns what holds for every source.
func (x *indexer) oldest() currency {
	if x.proved {
		x.proved, x.all = false, x.feeds[0].currency
		for _, s := range x.feeds {
			x.all.currentAt, x.all.leasedAt = min(x.all.currentAt, s.currentAt), min(x.all.leasedAt, s.leasedAt)
			if s.leasedWall.Before(x.all.leasedWall) {
				x.all.leasedWall = s.leasedWall
			}
		}
	}
	return x.all
}

// wantsLease is false while a source's changes are not getting in, for its marks would only pile up.
func (x *indexer) wantsLease(s *source) bool {
	return !x.unique() && !x.index.Definition.CheckOnRead && x.term.Now()-max(s.currentAt, x.startedAt) < wire.LeaseTime
}

// trust returns a test for the entries that are known to match now, unchecked.
// It holds for as long as the caller runs without a break.
func (x *indexer) trust() func(entry) bool {
	now, wall := x.term.Now(), x.term.Wall()
	all := x.oldest().leased(now, wall)
	return func(e entry) bool {
		return x.intents.in(e.key) == nil && (all || x.feeds[x.sourceOf(e.recordKey())].leased(now, wall))
	}
}

// lag is how far behind a shard may be.
type lag time.Duration

const unknownLag = lag(math.MaxInt64)

// lag is the age of the source that has gone longest without proof of being current.
func (x *indexer) lag() lag {
	oldest := x.oldest().currentAt
	if oldest == never {
		return unknownLag
	}
	return lag(x.term.Now() - oldest)
}

// milliseconds rounds up, and is nil if the lag is unknown.
func (l lag) milliseconds() *uint32 {
	if l == unknownLag {
		return nil
	}
	return new(uint32(min(time.Duration(l).Milliseconds()+1, math.MaxUint32)))
}

func lagOf(ms *uint32) lag {
	if ms == nil {
		return unknownLag
	}
	return lag(time.Duration(*ms) * time.Millisecond)
}
