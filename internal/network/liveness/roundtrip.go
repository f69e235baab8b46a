package liveness

import (
	"cmp"
	"time"
)

const (
	// A heartbeat's trip includes its waits in both nodes, which grow in an overload. So the network is blamed for at
	// most this many times the quickest trip.
	mostTimesQuickest = 6
	// The quickest takes about 0.2 ms between busy nodes on one machine, and took over 1 ms between rented ones.
	distantTrip = 750 * time.Microsecond
	// The quickest trip is remembered for between once and twice this long.
	quickestPeriod = time.Minute
)

// quickestTrip has the least time of a round trip to any peer, in this period and in the last. Zero is unknown.
type quickestTrip struct{ current, last, since time.Duration }

func (q *quickestTrip) add(trip, now time.Duration) {
	if now-q.since >= quickestPeriod {
		*q = quickestTrip{last: q.current, since: now}
	}
	q.current = min(cmp.Or(q.current, trip), trip)
}

func (q *quickestTrip) least() time.Duration { return min(q.current, cmp.Or(q.last, q.current)) }

// RoundTrip returns how long the network has lately taken to a peer and back, or 0 if that is unknown.
func (m *Monitor) RoundTrip() time.Duration {
	return min(time.Duration(m.sickness.usual[roundTrip].mean)*time.Microsecond, mostTimesQuickest*m.quickest.least())
}

// DistantRoundTrip is RoundTrip if even the quickest is slow, and otherwise 0. It is for rules that add waits of their own,
// which on a quick network would lengthen the very trips that they go by.
func (m *Monitor) DistantRoundTrip() time.Duration {
	if m.quickest.least() < distantTrip {
		return 0
	}
	return m.RoundTrip()
}
