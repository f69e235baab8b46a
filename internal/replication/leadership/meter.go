package leadership

import "time"

// A Meter takes the first of these times to follow most of a change. It knows nothing until it has run for the second.
const meterTime, leastMeterTime = time.Second, 500 * time.Millisecond

// Meter follows the Load of one shard, from its first Tick on.
type Meter struct {
	perSecond float64
	count     int
	since, at time.Duration
}

// Count adds a request or a command.
func (m *Meter) Count() { m.count++ }

// Tick takes in what has been counted since the last. It may come seldom.
func (m *Meter) Tick(now time.Duration) {
	switch {
	case m.since == 0:
		m.since = now
	case now > m.at:
		span := max(now-m.at, min(now-m.since, meterTime))
		m.perSecond = m.perSecond*(1-float64(now-m.at)/float64(span)) + float64(m.count)/span.Seconds()
	}
	m.count, m.at = 0, now
}

// Load returns the rate as of the last Tick.
func (m *Meter) Load() Load { return Load(m.perSecond) }

// Known reports whether that says much. A new leader's callers have yet to find it.
func (m *Meter) Known() bool { return m.at-m.since >= leastMeterTime }
