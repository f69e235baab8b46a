package shard

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Stage is what a request spends its time on. docs/finding-load.md explains each.
type Stage uint8

// The stages. A request begins in the first.
const (
	AwaitsLane Stage = iota
	AwaitsLeader
	AwaitsDisk
	AwaitsRecord
	AwaitsIndex
	AwaitsReplicas
	AwaitsShards
	AwaitsOther
	Working
	// Stages is their number.
	Stages
)

var stageNames = [Stages]string{"cpu", "leader", "disk", "record", "index", "replicas", "shards", "other", "work"}

func (s Stage) String() string { return stageNames[s] }

// Timeline divides the time since a request arrived among its stages. It decides nothing.
type Timeline struct {
	// since is when the present stage began, or 0 if nobody keeps this request's time.
	since time.Duration
	// micros is narrow, since every request has it. It holds far more than the longest timeout.
	micros [Stages]uint32
	Shard  api.ShardID
	// next follows the work that is under way.
	stage, next Stage
}

// Arrive begins the timeline.
func (t *Timeline) Arrive(now time.Duration) { t.since = now }

// Kept reports whether Arrive has been called.
func (t *Timeline) Kept() bool { return t.since != 0 }

// Await says what the request waits for from now on. During work that costs no look at the clock.
func (t *Timeline) Await(stage Stage, clock interface{ Now() time.Duration }) {
	switch {
	case t.stage == Working:
		t.next = stage
	case t.Kept() && stage != t.stage:
		t.Enter(stage, clock.Now())
	}
}

// BeginWork is followed by EndWork.
func (t *Timeline) BeginWork(now time.Duration) {
	t.Enter(Working, now)
	t.next = AwaitsOther
}

// EndWork begins the wait that the work has last announced.
func (t *Timeline) EndWork(now time.Duration) { t.Enter(t.next, now) }

// Enter ends the present stage.
func (t *Timeline) Enter(stage Stage, now time.Duration) {
	if t.Kept() {
		t.micros[t.stage] += uint32(now.Microseconds() - t.since.Microseconds())
		t.stage, t.since = stage, now
	}
}

// Spent returns the time in one stage, up to the last change of stage.
func (t *Timeline) Spent(stage Stage) time.Duration {
	return time.Duration(t.micros[stage]) * time.Microsecond
}

// Total returns the time in all stages.
func (t *Timeline) Total() (total time.Duration) {
	for stage := range Stages {
		total += t.Spent(stage)
	}
	return total
}
