package sched

// Resharding is bulk work of another kind than a build. Nobody waits for it, so it should not take all that clients leave over.
// But it is most needed when they leave nothing, since the cause of an overload may be too few shards. So it gets a small
// share of the time whatever the load. journal/resharding-pace.md has the measurements.

// SteadyShare is the part of the time in which a lane that has clients has such a job under way.
// A job's time includes its waits for other nodes, so on a busy cluster it takes far less of the CPU than that.
const SteadyShare = 1.0 / 4

// steadyJobs run one at a time.
type steadyJobs struct {
	// Each shard queues at most one job for itself and one for each build, which bounds this.
	waiting       []func(finish func())
	running, held bool
}

// Steady runs job in its turn, even while background work is held. The job must call finish once.
func (l *Lane) Steady(job func(finish func())) {
	l.steady.waiting = append(l.steady.waiting, job)
	l.After(0, l.startSteady)
}

// HoldSteady keeps further steady jobs from starting, or lets them.
func (l *Lane) HoldSteady(hold bool) {
	l.steady.held = hold
	l.startSteady()
}

func (l *Lane) startSteady() {
	s := &l.steady
	if s.held || s.running || len(s.waiting) == 0 {
		return
	}
	job, start := s.waiting[0], l.Now()
	s.waiting, s.running = s.waiting[1:], true
	job(func() {
		rest := min((l.Now()-start)*(1/SteadyShare-1), maxRest)
		if l.open < noClients {
			rest = 0
		}
		l.After(rest, func() {
			s.running = false
			l.startSteady()
		})
	})
}
