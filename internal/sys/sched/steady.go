package sched

// Resharding is bulk work of another kind than a build. Nobody waits for it, so it should not take all that clients leave over.
// But it is most needed when they leave nothing, since the cause of an overload may be too few shards. So it gets a small
// share of the time whatever the load. journal/cluster/resharding-pace.md has the measurements.

// These are the parts of the time in which a lane has such a job under way. A job's time
// includes its waits for other nodes, so on a busy cluster it takes far less of the CPU than that.
const (
	// SteadyShare is for a lane that has clients.
	SteadyShare = 1.0 / 8
	// OverloadedShare is for one that holds its background work. It is larger, since resharding may end the overload.
	OverloadedShare = 1.0 / 4
)

// Steady runs job in its turn, even while background work is held. The job must call finish once.
func (l *Lane) Steady(job func(finish func())) {
	l.steady.waiting = append(l.steady.waiting, job)
	l.After(0, l.startSteady)
}

// HoldSteady keeps further steady jobs and those of builds from starting, or lets them.
func (l *Lane) HoldSteady(hold bool) {
	l.steady.held, l.builds.held = hold, hold
	l.startSteady()
	l.startBuilds()
}

func (l *Lane) startSteady() {
	l.start(&l.steady, func(*Lane) int { return 1 }, (*Lane).shareForSteady, maxRest)
}

func (l *Lane) shareForSteady() float64 {
	switch {
	case l.open < noClients:
		return 1
	case l.background.held:
		return OverloadedShare
	}
	return SteadyShare
}
