package sched

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// All work belongs to a class, and one table says what each class gets. No class is ever stopped: whatever is short,
// it keeps its least share. journal/cluster/one-scheduler.md has the reasons.
//
// Raft's messages and the indexes' changes were admitted at their source, and are never held back. Ordinary lookups and writes
// run at once, within their time in a turn (share.go) and their places at the disk (reads.go). All else is a job that waits for Schedule.

// class is the rules for one class. A share is the part of the time in which a job is under way. That includes the job's
// waits for disks and other nodes, so the pace falls when any of those is busy. Beyond 1, a job may have more under way.
type class struct {
	// turnTime is what its requests may take at once, before accounts take turns.
	turnTime time.Duration
	// readsAtOnce of its requests may be waiting for the disk.
	readsAtOnce int
	// usual returns its share while nothing is short. It gets the least while the lane is behind.
	usual func(l *Lane, account uint64) float64
	least float64
	// overloaded, unless 0, is the most that it gets while the lane refuses writes.
	overloaded float64
	// writes says that it also falls to the least while the storage engine is behind.
	writes bool
	// idleJobs run at once on a lane without clients. Any other runs one, which is nearly as quick and keeps its queues shorter.
	idleJobs int
	// longestRest bounds the pause after a job. One that would earn more has mostly waited for others.
	longestRest time.Duration
	// perAccount gives each account a queue of its own. Its usual share then always holds.
	perAccount bool
	// patience, unless 0, is when a job loses its place, so that one which waits for another shard does not hold up the rest.
	patience time.Duration
}

const (
	// LeastShare is what every class keeps.
	LeastShare = 1.0 / 25
	// CopyShare is what resharding gets beside clients. Nobody waits for it, so it should not take all that they leave over.
	// But it may be the cure for an overload, so it then gets up to OverloadedShare. See journal/cluster/resharding-pace.md.
	CopyShare, OverloadedShare = 1.0 / 8, 1.0 / 4
	// IdleShare is what bulk work gets while the lane has next to no clients.
	IdleShare = 3

	maxRest = 2 * time.Second
)

var classes = [...]class{
	cause.Lookup: {
		turnTime: 2 * time.Millisecond, readsAtOnce: 16,
		usual: (*Lane).whileAlone, least: LeastShare, idleJobs: 1, longestRest: maxRest, perAccount: true, patience: 20 * time.Millisecond,
	},
	cause.Write: {
		turnTime: 4 * time.Millisecond, readsAtOnce: 16,
		usual: (*Lane).whileAlone, least: LeastShare, idleJobs: 1, longestRest: maxRest, perAccount: true, patience: 20 * time.Millisecond,
	},
	cause.Replication: {usual: (*Lane).forReplicas, least: 1.0 / 4, idleJobs: 1, longestRest: 100 * time.Millisecond, perAccount: true},
	cause.Copy:        {usual: (*Lane).forCopies, least: LeastShare, overloaded: OverloadedShare, writes: true, idleJobs: 1, longestRest: maxRest},
	cause.Bulk:        {usual: (*Lane).whatClientsBear, least: LeastShare, writes: true, idleJobs: IdleShare, longestRest: time.Second},
	cause.Export:      {usual: (*Lane).whatClientsBear, least: LeastShare, idleJobs: IdleShare, longestRest: time.Second},
	cause.Maintenance: {usual: (*Lane).leftOver, least: LeastShare, writes: true, idleJobs: IdleShare, longestRest: maxRest},
}

// Allowance returns a class's share just now. The account counts only for the large pieces of lookups and writes.
func (l *Lane) Allowance(of cause.Class, account uint64) float64 {
	share, _ := l.shareOf(of, account)
	return share
}

// shareOf also says why it is no more.
func (l *Lane) shareOf(of cause.Class, account uint64) (float64, cause.Shortage) {
	c := &classes[of]
	usual := max(c.usual(l, account), c.least)
	switch {
	case c.perAccount:
		return usual, cause.FairShare
	case c.writes && l.load.EngineBehind:
		return c.least, cause.EngineBehind
	case l.load.LinksFull:
		return c.least, cause.LinkFull
	case l.load.Behind || l.load.Refused > 0:
		// With only half of what is refused, a class cannot by itself keep the refusals going.
		return max(min(l.load.Refused/2, c.overloaded), c.least), cause.LaneBusy
	}
	return usual, cause.Pacing
}

// leftOver is in inverse proportion to the clients' open requests. By Little's law those are their rate times their wait.
// So they are below one under a trickle, whatever the machine, and grow with the load and with anything that makes requests
// slower: the lane, a disk, a follower, or the class itself. journal/indexes/backfill.md has the measurements.
func (l *Lane) leftOver(uint64) float64 { return IdleShare / max(l.open, 1) }

// whatClientsBear is for work that somebody waits for (allowance.go).
func (l *Lane) whatClientsBear(uint64) float64 {
	l.allowance.usedUntil = l.Now() + bulkEndsAfter
	return max(l.leftOver(0), l.allowance.share)
}

// forReplicas is for the copies that new replicas get. A shard that lacks one is more urgent than a build, and the copy must
// outrun its writes. So it rests only once a queue stands on the lane, though still before writes are refused.
func (l *Lane) forReplicas(uint64) float64 {
	const tolerable = time.Millisecond
	return float64(tolerable) / float64(max(l.lastStanding, tolerable))
}

func (l *Lane) forCopies(uint64) float64 {
	if l.open < noClients {
		return 1
	}
	return CopyShare
}

// whileAlone gives an account all the time unless the lane has lately served others, whose requests should seldom meet its jobs.
func (l *Lane) whileAlone(account uint64) float64 {
	if account == l.lastAccount && l.Now()-l.switchedAt >= busyWindow || l.Now() >= l.busyUntil {
		return 1
	}
	return 0
}
