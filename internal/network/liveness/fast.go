package liveness

import "time"

// A frozen leader stops its shards until it is missed, and that takes a few heartbeats.
// A busy node's heartbeats cost next to nothing, since they ride in frames that go
// anyway. So it sends fast heartbeats, says so, and is missed sooner. To keep elections
// away from a node that is merely starved, one that is behind with its work sends
// them as usual, and the timeout grows with the longest gap that was lately seen.

const (
	// FastInterval is the time between a busy node's heartbeats.
	FastInterval = 25 * time.Millisecond
	// A gap is forgotten at this pace: one of 350 ms in about 35 s.
	forgetOneIn = 100
)

// SetFast says whether Tick will be called in each FastInterval from now on.
func (m *Monitor) SetFast(fast bool) { m.fast = fast }

// Deadline returns when the first peer will be missed, unless it is heard before then.
// A node that has itself been paused misses none before its next tick.
func (m *Monitor) Deadline(now time.Duration) time.Duration {
	first := now + time.Hour
	for _, p := range m.peers {
		if !p.Down && !m.wasPaused(now) {
			first = min(first, now-p.silentFor(now)+m.silenceTimeout(p, now)+1)
		}
	}
	return first
}

// CheckSilence takes the peers that have been silent for too long for down. Tick does that too.
func (m *Monitor) CheckSilence(now time.Duration) {
	if m.wasPaused(now) {
		return // This node has itself been paused, which the next tick forgives.
	}
	for _, p := range m.peers {
		if p.silentFor(now) > m.silenceTimeout(p, now) {
			m.setDown(p, true, now)
		}
	}
}

func (m *Monitor) noteGap(gap, now time.Duration) {
	m.longestGap, m.longestGapAt = max(m.recentGap(now), min(gap, m.silence)), now
}

func (m *Monitor) recentGap(now time.Duration) time.Duration {
	return m.longestGap - (now-m.longestGapAt)/forgetOneIn
}

// silenceTimeout returns how long a peer may be unheard.
func (m *Monitor) silenceTimeout(p *watched, now time.Duration) time.Duration {
	if !p.fast {
		return m.silence
	}
	return min(max(m.silence*2/5, 2*m.recentGap(now)), m.silence)
}
