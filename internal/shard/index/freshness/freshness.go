// Package freshness measures how far behind its table an index shard may be (P5).
//
// It needs no synchronized clocks. A replica notes when it sent a question, and once its entries
// reflect the answer, they hold all that had been committed by that time. Lag is the age of that note.
package freshness

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Instant is a time on both of a node's clocks, since the monotonic one stops while a machine is suspended.
type Instant struct {
	Monotonic time.Duration
	wall      time.Time
	// Peers has other nodes' clocks, since a pause may stop both of these. Only Start sets it.
	Peers *peerclock.Readings
}

// Never is the Instant of something that has not happened. It is before every other.
var Never = Instant{Monotonic: -1}

// Now reads both clocks.
func Now(env shard.Env) Instant { return Instant{Monotonic: env.Now(), wall: env.Wall()} }

// Start is Now for an Instant from which a lease or a lag will count.
func Start(term shard.Term) Instant { return Instant{term.Now(), term.Wall(), term.ReadClocks()} }

// Happened reports whether i is not Never.
func (i Instant) Happened() bool { return i.Monotonic >= 0 }

// Age goes by whichever of the node's own clocks has run further. The age of Never is Unknown.
func (i Instant) Age(now Instant) Lag {
	if !i.Happened() {
		return Unknown
	}
	return Lag(max(now.Monotonic-i.Monotonic, now.wall.Sub(i.wall)))
}

// Earliest returns an Instant that is at least as old as a and b, on all clocks.
func Earliest(a, b Instant) Instant {
	if b.wall.Before(a.wall) {
		a.wall = b.wall
	}
	return Instant{min(a.Monotonic, b.Monotonic), a.wall, peerclock.Earliest(a.Peers, b.Peers)}
}

// Lag bounds the age of the oldest committed change that some entries may lack.
type Lag time.Duration

// Unknown is the lag while there is no bound. It is greater than every other.
const Unknown = Lag(peerclock.Unknown)

// Milliseconds rounds up, and is nil if the lag is unknown.
func (l Lag) Milliseconds() *uint32 {
	if l == Unknown {
		return nil
	}
	return new(uint32(min(time.Duration(l).Milliseconds()+1, math.MaxUint32)))
}

// FromMilliseconds reads what Milliseconds returned.
func FromMilliseconds(ms *uint32) Lag {
	if ms == nil {
		return Unknown
	}
	return Lag(time.Duration(*ms) * time.Millisecond)
}

// Raise has a page, in any of its forms, report at least this lag.
func (l Lag) Raise(page *wire.Reply) {
	var ms **uint32
	switch result := page.Result.(type) {
	case *wire.Reply_Query:
		ms = &result.Query.LagMs
	case *wire.Reply_Bucket:
		ms = &result.Bucket.LagMs
	case *wire.Reply_Scan:
		ms = &result.Scan.LagMs
	}
	if l > FromMilliseconds(*ms) {
		*ms = l.Milliseconds()
	}
}

// NotCurrent is the error for a query whose deadline came before its index had reached its tokens (P3).
func NotCurrent(index string, lag Lag, rng *rand.Rand) *api.Error {
	err := api.Errorf(api.Error_NOT_CURRENT, "index %q has not yet reached the writes that the query asks for; try again, or query without tokens or `consistent`", index)
	err.LagMs = lag.Milliseconds()
	err.RetryAfterMs = 25 + rng.Uint32N(75)
	return err
}
