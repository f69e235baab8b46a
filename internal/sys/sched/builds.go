package sched

import "time"

// Somebody waits for a build, so it gets more than other background work. A lane that serves many requests has many of
// them open even while each is quick, and then still has room. So a build also goes by how long they take, which by
// Little's law is their number over their rate. It slows them down itself, and so finds a pace that they can bear.
// journal/backfill.md has the measurements.

// A build runs all the time while requests take no longer than this on average, and at twice that for a quarter of it.
const easyWait = 2500 * time.Microsecond

// Build runs a job of an index's build when the lane can spare the time. While background work is held it still runs
// one now and then, so that a build ends under any load. The job must call finish once.
func (l *Lane) Build(job func(finish func())) {
	l.builds.waiting = append(l.builds.waiting, job)
	l.After(0, l.startBuilds)
}

func (l *Lane) startBuilds() { l.start(&l.builds, (*Lane).jobsAtOnce, (*Lane).Spare) }

// Spare returns how much the lane has for builds. At 1 it runs a job all the time, and beyond that a job may have more
// under way.
func (l *Lane) Spare() float64 {
	if fixedSpare > 0 && l.open > 2 { return fixedSpare }
	if l.background.held {
		return leastShare
	}
	ease := min(easyWait.Seconds()*l.rate/max(l.open, 1), 1)
	return max(l.leftOver(), ease*ease)
}
