package index

import (
	"math"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// Lag and leases need no synchronized clocks. Both count from when this leader
// sent a fetch, and hold once the entries reflect its confirmed answer.

const never = time.Duration(-1)

// moment is read from both clocks, since the monotonic one stops while a machine is suspended.
type moment struct {
	at   time.Duration
	wall time.Time
}

func (x *indexer) now() moment { return moment{x.term.Now(), x.term.Wall()} }

// age goes by whichever clock has run further. That of a moment that never was is unknownLag.
func (m moment) age(now moment) time.Duration {
	if m.at == never {
		return time.Duration(unknownLag)
	}
	return max(now.at-m.at, now.wall.Sub(m.wall))
}

// earliest is at least as old as either moment.
func earliest(a, b moment) moment {
	if b.wall.Before(a.wall) {
		a.wall = b.wall
	}
	return moment{min(a.at, b.at), a.wall}
}

// stamp is when a fetch was sent, and whether its answer was a lease.
type stamp struct {
	sent  moment
	lease bool
}

// currency is what the stamps of one source, or of all, have proved.
type currency struct{ current, granted moment }

var unproved = currency{moment{at: never}, moment{at: never}}

func (c *currency) prove(s *stamp) {
	if s.sent.at > c.current.at {
		c.current = s.sent
	}
	if s.lease && s.sent.at > c.granted.at {
		c.granted = s.sent
	}
}

func (c *currency) leased(now moment) bool { return c.granted.age(now) < wire.LeaseTime }

// oldest returns what holds for every source.
func (x *indexer) oldest() *currency {
	if x.proved {
		x.proved, x.all = false, x.feeds[0].currency
		for _, s := range x.feeds {
			x.all = currency{earliest(x.all.current, s.current), earliest(x.all.granted, s.granted)}
		}
	}
	return &x.all
}

// wantsLease is false while a source's changes are not getting in, for its marks would only pile up.
// Nor does a shard whose log stands still want one: it has likely lost its majority, could confirm no mark, and would hold writes up anew.
func (x *indexer) wantsLease(s *source) bool {
	moving := min(max(s.current.at, x.startedAt), x.movedAt)
	return !x.unique() && !x.index.Definition.CheckOnRead && x.term.Now()-moving < wire.LeaseTime
}

// trust returns a test for the entries that are known to match now, unchecked.
// It holds for as long as the caller runs without a break.
func (x *indexer) trust() func(entry) bool {
	now := x.now()
	all := x.oldest().leased(now)
	return func(e entry) bool {
		return x.marks.in(e.key) == nil && (all || x.feeds[x.sourceOf(e.recordKey())].leased(now))
	}
}

// lag is how far behind a shard may be.
type lag time.Duration

const unknownLag = lag(math.MaxInt64)

// lag is the age of the source that has gone longest without proof of being current.
func (x *indexer) lag() lag { return lag(x.oldest().current.age(x.now())) }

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
