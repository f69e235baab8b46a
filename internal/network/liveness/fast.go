package liveness

import (
	"math"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A frozen leader stops its shards until it is missed, and that takes a few heartbeats.
// A busy node's heartbeats cost next to nothing, since they ride in frames that go
// anyway. So it sends fast heartbeats, says so, and is missed sooner. Three rules keep elections
// away from a node that is merely starved:
//
//   - One that is behind with its work sends heartbeats as usual.
//   - The timeout is at least twice the longest gap that was lately seen in its heartbeats.
//   - A peer is missed only at a second look, since this node may have stood still too, with the heartbeat in its socket.

const (
	// FastInterval is the time between a busy node's heartbeats.
	FastInterval = Interval / 8
	// Such a node is doubted after this part of the usual silence, and missed secondLookAfter later.
	fastSilenceOneIn, secondLookAfter = 9, 10 * time.Millisecond
	// A gap counts for half as much after this time. So stalls that come oftener cause one election at most.
	gapHalfLife = 30 * time.Second
)

// SetFast says whether Tick will be called in each FastInterval from now on. It should not be while Noisy holds.
func (m *Monitor) SetFast(fast bool) { m.fast = fast }

// Deadline returns when the first peer will be doubted or missed, unless it is heard before then.
// A node that has itself been paused misses none before its next tick.
func (m *Monitor) Deadline(now time.Duration) time.Duration {
	first := now + time.Hour
	for _, p := range m.peers {
		if !p.Down && !m.wasPaused(now) {
			first = min(first, max(now-p.silentFor(now)+m.silenceTimeout(p, now)+1, p.secondLookAt))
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
		switch {
		case p.silentFor(now) <= m.silenceTimeout(p, now):
			p.secondLookAt = 0
		case p.fast && p.secondLookAt == 0:
			p.secondLookAt = now + secondLookAfter
		case now >= p.secondLookAt:
			m.setDown(p, true, now)
		}
	}
}

// Reported says that another node has missed a peer. That is a second opinion, so no earlier gap excuses the peer any more.
// Otherwise an election would wait for the voter that has seen the longest gaps, which is the slowest.
func (m *Monitor) Reported(node api.NodeID, now time.Duration) {
	if i, ok := m.find(node); ok {
		m.peers[i].reportedUntil = now + m.silence
		m.CheckSilence(now)
	}
}

// longestGap is the longest between two heartbeats, which fades.
type longestGap struct{ length, at time.Duration }

func (g *longestGap) note(gap, now time.Duration) { g.length, g.at = max(g.recent(now), gap), now }

func (g *longestGap) recent(now time.Duration) time.Duration {
	return time.Duration(float64(g.length) * math.Exp2(-float64(now-g.at)/float64(gapHalfLife)))
}

// silenceTimeout returns how long a peer may be unheard.
func (m *Monitor) silenceTimeout(p *watched, now time.Duration) time.Duration {
	if !p.fast || m.noise.noisy {
		return m.usualSilence(now)
	}
	if now < p.reportedUntil {
		return m.silence / fastSilenceOneIn
	}
	return min(max(m.silence/fastSilenceOneIn, 2*p.longestGap.recent(now)), m.silence)
}
