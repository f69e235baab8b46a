package framed

import "time"

// A side link spares each message a hand-over between two cores. But it costs packets: messages on different connections
// share none, and on a connection that is seldom used each draws a bare acknowledgement. Across a slow network the
// hand-over does not show and the packets do, so there a side link needs far more traffic. See journal/cluster/scale.md.

const (
	demandWindow  = time.Second
	distantDemand = 256
)

// Demand counts the messages that took a main link for want of a side link.
type Demand struct {
	count int
	since time.Duration
}

// Count reports whether this message shows that a side link is wanted, which takes so many within a second if the
// other end is near. It does so at most once in a second, and seldom asks for the distance.
func (d *Demand) Count(now time.Duration, nearDemand int, distant func() bool) bool {
	if now-d.since > demandWindow {
		*d = Demand{since: now}
	}
	d.count++
	return d.count == nearDemand && !distant() || d.count == distantDemand && distant()
}
