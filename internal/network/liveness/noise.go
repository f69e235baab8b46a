package liveness

import "time"

// On a quiet machine a stall of 40 ms, or a second of slowness, means that something has broken, and the quicker the
// answer the better. On a shared host every node has both, in turn, and they pass by themselves. To answer them there
// only moves the load to nodes that are about to stall too, and costs each shard its leases and its caches.
//
// So a node counts how much of its time it loses, and tells its peers. It is among noise while most of them, itself
// included, lose much. One slow node therefore makes no noise. Among noise:
//
//   - heartbeats are not fast, and a peer may be silent for twice as long as any lately was;
//   - a node is sick only if it stays slow for seconds, is starved, or is robbed: its host takes far more from it than theirs do from
//     the peers. That lasts for minutes, with lulls, so it then rests for longer;
//   - a late lane gives load away later, and a detour is taken later (packages leadership and detour).
//
// journal/recovery/noisy-hosts.md has the numbers.

const (
	// A timer or a tick that is so late shows a stall, and its window then counts as lost by mostLoss. Stolen time counts as it is, up to that.
	// So one long pause makes no noise either.
	stallTime, mostLoss = 20 * time.Millisecond, 250_000
	// The loss is a mean over so many windows.
	lossWindows = 75
	// Noise begins at the first of these losses, in millionths, and ends at the second.
	noisyLoss, quietLoss = 20_000, 10_000
	// A node is robbed if its stolen time, as a mean over so many windows, passes its best peer's by the margin. Up to
	// that it still leads better than peers with half as much work again.
	robbedWindows, robbedMargin = 8, 300_000
	// A lane catches up between two stalls. One that has stayed the first of these behind for the second is starved, even among noise.
	noisyLaneDelay, noisyStarvedTime = 100 * time.Millisecond, time.Second
	// A node that is sick among noise stays so for this long after it was last slow.
	noisyRest = 30 * time.Second
	// Among noise a peer may be silent for up to so many times the usual silence.
	mostNoisySilences = 3
)

type noise struct {
	// stalled says that this window has had a stall.
	stalled bool
	loss    int64
	noisy   bool
	// stolen is a short mean.
	stolen int64
	robbed bool
	// longestGap was between two heartbeats of any peer, since each will soon stall as the others have.
	longestGap longestGap
}

// Noisy reports whether this node and its peers all stall often.
func (m *Monitor) Noisy() bool { return m.noise.noisy }

// Robbed reports whether this node's host takes far more from it than is usual among noise. It may be so without being
// sick, since only one of its copyset may be that.
func (m *Monitor) Robbed() bool { return m.noise.robbed }

// judgeHost takes the window's stolen time, with its allowances, and what is usual for the peers.
func (n *noise) judgeHost(stolen, usual int64) {
	n.stolen += (stolen - n.stolen) / robbedWindows
	n.robbed = n.noisy && usual > 0 && n.stolen > usual+robbedMargin
}

func (n *noise) noteLateness(late time.Duration) { n.stalled = n.stalled || late >= stallTime }

// endWindow takes the window's stolen time and the peers' losses.
func (n *noise) endWindow(stolen int64, losses []int64) {
	if n.stalled {
		stolen = mostLoss
	}
	n.stalled = false
	n.loss += (min(stolen, mostLoss) - n.loss) / lossWindows
	if len(losses) == 0 {
		return
	}
	losses = append(losses, n.loss)
	for i := range losses {
		losses[i]++ // None is not unknown.
	}
	usual := lowerMedian(losses)
	n.noisy = usual >= noisyLoss || n.noisy && usual >= quietLoss
}

// usualSilence returns how long a peer without fast heartbeats may be unheard.
func (m *Monitor) usualSilence(now time.Duration) time.Duration {
	if !m.noise.noisy {
		return m.silence
	}
	return min(max(m.silence, 2*m.noise.longestGap.recent(now)), mostNoisySilences*m.silence)
}
