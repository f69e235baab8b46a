// Package drain tells how long a queue of bytes will take to empty, by how fast it has lately done so.
//
// A bound in bytes suits only one speed, and a bound on age suits only one distance. An owner that refuses work by the
// expected wait needs to know neither. A short queue is not timed, so it costs its owner only an addition.
package drain

import "time"

// ShortBytes is the most that a queue can hold and still count as no wait.
const ShortBytes = 64 << 10

// Lookups share the links between nodes with writes. Those of over LargeWriteBytes are what fills a link,
// so they are refused first: once it has LargeWriteWait to send. The size is low, since a batch is sent as single writes.
const (
	LargeWriteBytes = 2 << 10
	LargeWriteWait  = 250 * time.Millisecond
)

const (
	// A queue must have been long for so much time in all before it is judged, so that a hiccup refuses nothing.
	leastBusy = 250 * time.Millisecond
	// For the same reason it is taken to have got rid of so many bytes more than it has.
	leastCredit = 256 << 10
	// The pace is an average over about so much time, and is forgotten once the queue has long been short.
	mostBusy, forgetAfter = 2 * time.Second, 10 * time.Second
)

// Clock is read only while the queue is long.
type Clock interface{ Now() time.Duration }

// Meter follows one queue. The zero Meter is that of an empty one.
type Meter struct {
	bytes int
	// The queue has got rid of so many bytes in the time for which it was long, counted up to a moment.
	drained  int
	busy, at time.Duration
	// largest is the most that was added at once. A piece leaves whole, so that much may be all but gone.
	largest int
}

// Add counts bytes in.
func (m *Meter) Add(bytes int, clock Clock) {
	if m.bytes+bytes > ShortBytes {
		m.advance(clock.Now())
		m.largest = max(m.largest, bytes)
	}
	m.bytes += bytes
}

// Remove counts bytes out.
func (m *Meter) Remove(bytes int, clock Clock) {
	if m.bytes > ShortBytes {
		m.advance(clock.Now())
		m.drained += bytes
	}
	m.bytes -= bytes
}

// Bytes returns how much is queued.
func (m *Meter) Bytes() int { return m.bytes }

// Wait returns how long it should take until all that is queued has left.
func (m *Meter) Wait(clock Clock) time.Duration {
	if m.bytes <= ShortBytes {
		return 0
	}
	if m.advance(clock.Now()); m.busy < leastBusy {
		return 0
	}
	return time.Duration(float64(m.busy) * float64(m.bytes) / float64(m.drained+max(m.largest, leastCredit)))
}

func (m *Meter) advance(now time.Duration) {
	if m.bytes > ShortBytes {
		m.busy += now - m.at
	} else if now-m.at > forgetAfter {
		*m = Meter{bytes: m.bytes}
	}
	for m.at = now; m.busy > mostBusy; {
		m.busy, m.drained = m.busy/2, m.drained/2
	}
}
