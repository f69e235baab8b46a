package liveness

import "time"

// Each heartbeat wakes two nodes, and that is most of what an idle node costs. So one that rests sends fewer, and says
// so. Its peers forgive it as much lateness as usual, on top of the longer interval.

// RestingInterval is the time between a resting node's heartbeats.
const RestingInterval = 250 * time.Millisecond

// SetResting says whether Tick will from now on be called at each multiple of RestingInterval, and perhaps not between.
func (m *Monitor) SetResting(resting bool, now time.Duration) {
	if resting != m.resting {
		m.resting = resting
		m.sendToAll(now)
	}
}

// restAllowance returns how much longer than usual a node may take between two ticks or heartbeats.
func restAllowance(resting bool) time.Duration {
	if resting {
		return RestingInterval - Interval
	}
	return 0
}

// tickInterval returns the longest time between two ticks that are not late.
func tickInterval(resting bool) time.Duration {
	if resting {
		return RestingInterval
	}
	return Interval / 2
}

// heartbeatDue reports whether a tick should send heartbeats.
func (m *Monitor) heartbeatDue(now time.Duration) bool {
	switch {
	case m.fast || m.saidFast:
		return true
	case m.resting:
		return now.Truncate(RestingInterval) > m.sentAt
	}
	return now-m.sentAt >= Interval*3/4
}
