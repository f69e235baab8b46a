package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// Writes bound for a live index shard are slowed when its backlog passes
	// slowAfter. From refuseAfter on a growing share is refused, and at refuseAll all are.
	slowAfter   = 100 * time.Millisecond
	refuseAfter = 250 * time.Millisecond
	refuseAll   = 750 * time.Millisecond
	// A shard on a machine that has turned slow, or one that has just failed over, soon recovers by itself. So for the
	// first of these times, a backlog under the second only slows writes. That still keeps the lag under 2 s.
	graceTime, graceBacklog = 2 * time.Second, time.Second
	// The grace is earned back by time without a backlog, of which it may take this much. On a noisy host short backlogs
	// follow each other for ever, and must not use it up.
	mostGraceUsed = 2 * graceTime
	// A backlog is taken to last this long. A silent shard throttles nobody.
	backlogTTL = 700 * time.Millisecond
)

// throttle slows or refuses writes for the sake of the index shards that must take their entries. large.go has its
// rules for large entries.
type throttle struct {
	leader *leader
	// largeBytes is the size of the large entries that have been let in, and that some index shard has yet to log.
	largeBytes int
	// The attempts whose large entries wait for room at an index shard, oldest first. largeBytes bounds them.
	awaitingTurn []*write
}

// pressure returns how long a write should wait for the index shards that it is bound for, or refuses it.
func (t *throttle) pressure(c *wire.Commit) (time.Duration, *api.Error) {
	l := t.leader
	if err := l.fullDisks.noRoom(c); err != nil {
		return 0, err
	}
	if err := l.parent.brake(); err != nil {
		return 0, err
	}
	var backlog time.Duration
	s := scaleOf(c.Mutations)
	for _, e := range c.Mutations {
		backlog = max(backlog, t.backlogOf(l.feeder.feeds[e.Shard]))
		if f := t.awaited(e, s); f != nil {
			backlog = max(backlog, f.unlogged.age(l.term.Now()))
		}
	}
	if bytes := largeBytesOf(c); bytes > 0 {
		backlog = max(backlog, t.longestChase())
		// A write for many indexes needs no more room than a write for one, or it might never find any.
		if t.largeBytes+min(bytes, max(record.MaxBytes, largestEntryOf(c))) > maxUnloggedBytes {
			backlog = refuseAll
		}
	}
	if backlog <= slowAfter {
		return 0, nil
	}
	if backlog > refuseAfter && backlog > refuseAfter+time.Duration(l.term.Rand().Int64N(int64(refuseAll-refuseAfter))) {
		return 0, t.indexIsSlow()
	}
	wait := min(backlog, refuseAll) / 20
	l.term.Causes().Wait(cause.Write, cause.IndexBehind, wait)
	return wait, nil
}

// largestEntryOf passes record.MaxBytes only for a record of very many tiny values, which takes more than it counts for.
func largestEntryOf(c *wire.Commit) (bytes int) {
	for _, e := range c.Mutations {
		bytes = max(bytes, len(e.Fields))
	}
	return bytes
}

func (f *feed) noteBacklog(backlog, now time.Duration) {
	elapsed, behind := now-f.backlogNotedAt, time.Duration(0)
	if f.backlog > slowAfter {
		behind = min(elapsed, backlogTTL)
	}
	f.graceUsed = max(min(f.graceUsed+behind, mostGraceUsed)-(elapsed-behind), 0)
	f.backlog, f.backlogNotedAt = backlog, now
}

// backlogOf returns what an index shard has lately told of its backlog, or less during its grace.
func (t *throttle) backlogOf(f *feed) time.Duration {
	if f == nil || f.backlog == 0 || t.leader.term.Now()-f.heardAt >= backlogTTL {
		return 0
	}
	if f.backlog < graceBacklog && f.graceUsed+t.leader.term.Now()-f.backlogNotedAt < graceTime {
		return min(f.backlog, refuseAfter)
	}
	return f.backlog
}

func (t *throttle) indexIsSlow() *api.Error {
	l := t.leader
	return shard.Overloaded(l.term, cause.Write, cause.IndexBehind, "an index of table %q cannot keep up with writes like this one", l.table.Name)
}
