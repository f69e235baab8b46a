package shardrpc

import "time"

// A call that takes over slowAfter is also sent to the other replicas, since its leader may have died. But when the
// whole cluster is short of time, as just after a power cut, every call takes that long, and those probes would keep
// it so. A caller therefore waits for longer while its answers are late as a rule.

const maxPatience = time.Second

// lateness follows the mean time that recent calls have taken. One slow call counts for little.
type lateness struct{ took, at time.Duration }

func (l *lateness) note(took, now time.Duration) {
	const calls = 16
	l.took, l.at = l.recent(now), now
	l.took += (min(took, maxPatience/2) - l.took) / calls
}

// recent also falls with time, so that a caller which has since been idle does not go by old answers.
func (l *lateness) recent(now time.Duration) time.Duration {
	const forgetOneIn = 10
	return max(l.took-(now-l.at)/forgetOneIn, 0)
}

// patience returns how much longer than slowAfter a call may take before it counts as slow. That is usually 0.
func (l *lateness) patience(now time.Duration) time.Duration {
	return min(max(4*l.recent(now)-slowAfter, 0), maxPatience)
}
