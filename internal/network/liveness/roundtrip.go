package liveness

import (
	"cmp"
	"time"
)

const (
	// A heartbeat's trip includes its waits in both nodes, which grow in an overload. So the network is blamed for at
	// most this many times the quickest trip.
	mostTimesQuickest = 6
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

// RoundTrip returns how long the network has lately taken to a peer and back, or 0 if that is unknown.
func (m *Monitor) RoundTrip() time.Duration {
	quickest := min(m.quickest.current, cmp.Or(m.quickest.last, m.quickest.current))
	return min(time.Duration(m.sickness.usual[roundTrip].mean)*time.Microsecond, mostTimesQuickest*quickest)
}
