package sched

import "time"

// Somebody waits for a build or an import, so it gets more than other background work. A lane that serves many requests
// has many of them open even while each is quick, and then still has room. How much room cannot be worked out, since a
// build also takes other nodes' lanes, the processors beside the lanes, and the disks. So the lane finds it by trial: it
// gives builds a little more at each tick for as long as its clients are not held up, and less once they are.
//
// It has two signs of that. One is how long requests take on average, which by Little's law is their number over their
// rate. That is mostly the time of writes, and so shows a busy follower or disk. The other is how long work waits for
// the lane, which is what lookups feel, and which leads to refusals at several times the limit that is set here.
// journal/indexes/backfill.md has the measurements.

const (
	// Requests may take this long on average, or so many times as long as they do without a build if that is more.
	easyWait, easySlowdown = 3 * time.Millisecond, 1.5
	// Work may wait this long for the lane on average, or easySlowdown times as long as it does without a build. On a
	// machine whose host takes CPUs away it waits several times this anyway, and a build would never get any time.
	easyDelay = 600 * time.Microsecond
	// No delay beyond this passes for usual, so that a build gives way before writes are refused.
	mostCalmDelay = 3 * time.Millisecond
	// At each tick the allowance changes by this part of how far the worse sign is from its limit.
	allowanceGain = 0.15
	// A sign counts as at most so many times its limit, since one stall of the machine says little about a build.
	maxStrain = 2.5
	// A build begins with at most this allowance. It is taken to have ended once it has not asked for so long.
	firstAllowance, bulkEndsAfter = 0.25, 2 * maxRest
	// Each tick has this weight in the wait of requests without a build.
	calmWeight = 0.02
)

// allowance is the part of a lane's time that its clients have been found to bear builds for.
type allowance struct {
	share float64
	// calmWait is how many seconds requests take on average while builds take next to nothing.
	calmWait float64
	// calmDelay is the same for how long work waits for the lane.
	calmDelay float64
	// Some build is at work on the lane until then.
	usedUntil time.Duration
}

// adjustAllowance is called at each tick, once the clients have been counted.
func (l *Lane) adjustAllowance() {
	a, wait := &l.allowance, l.open/max(l.rate, 1)
	used := l.Now() < a.usedUntil
	if (!used || a.share == LeastShare) && l.load.Refused == 0 {
		a.calmWait += (wait - a.calmWait) * calmWeight
		a.calmDelay += (min(l.Delay(), mostCalmDelay).Seconds() - a.calmDelay) * calmWeight
	}
	strain := max(
		wait/max(easyWait.Seconds(), easySlowdown*a.calmWait),
		l.Delay().Seconds()/max(easyDelay.Seconds(), easySlowdown*a.calmDelay),
	)
	if l.load.Behind || l.load.Refused > 0 || l.load.EngineBehind {
		strain = maxStrain
	}
	a.share = min(max(a.share*(1+allowanceGain*(1-min(strain, maxStrain))), LeastShare), 1)
	if !used {
		a.share = min(a.share, firstAllowance)
	}
}
