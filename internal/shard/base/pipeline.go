package base

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// If each write of a key waited until the last had been applied, the key would take one write for each round of
// replication, which is a few hundred a second. So a write passes its latch on as soon as it is proposed, and the next
// one follows it: it is worked out on the record as that will be. This is sound because a term's commands apply in
// the order proposed, and none applies unless all before it have. Three rules cover the rest:
//
//   - A write follows only those of which the leader can tell that they will take effect, and at which LSN.
//   - A write is answered only once all before it in the line have been. That goes for a refusal too, which is not
//     logged, but tells of writes that may never commit, or that are hidden.
//   - A write that follows a hidden change, or one that will be, may reach no index shard but that change's own.
//     Any other would show it at once, and with it the hidden change.
//
// A write that may not follow waits until it is the first in its line. model/hotkey.pml checks the rules, and
// journal/speed/hot-keys.md has the measurements.

const (
	// maxFollowedBytes is the largest record whose writes overlap. Each of them holds a copy of it.
	maxFollowedBytes = 32 << 10

	// A key's writes begin at most 16,000 times a second, which is under half of what a lane can do. The rest is
	// left to other keys, and to refusing this one's excess. A key that has been slower may make up for keyBurst.
	keyGap   = time.Second / 16_000
	keyBurst = 8 * time.Millisecond
	// Writes with several mutations take more of the lane, and so leave longer gaps, up to this.
	maxKeyGap = time.Second / 3_000
	// A key that is ahead of that pace pauses for so much longer, so that its writes need few timers.
	keyPause = time.Millisecond

	// A write is refused if more than minWaiters wait for its key, and the first of them has for maxLatchWait.
	// So a burst or a pool of callers may queue, but a key that is offered too much keeps only a short line.
	minWaiters   = 256
	maxLatchWait = 250 * time.Millisecond
	// maxWaiters leaves most of a shard's places for requests to its other keys.
	maxWaiters = 1024
)

// forecast tells at which LSN a commit that has been proposed will be applied. Each write's commit takes the next LSN,
// unless the table's definition has changed under it. Any other command is taken to do anything.
type forecast struct {
	commits, others progress
	// The commits up to this number may have been worked out under another definition than they will meet.
	doubtfulThrough uint64
}

// progress counts one kind of a term's commands.
type progress struct{ proposed, applied uint64 }

// ticket is a commit's place among its term's commands.
type ticket struct{ number, othersBefore uint64 }

// foresee counts a commit that is about to be proposed.
func (l *leader) foresee(c *wire.Commit) ticket {
	f := &l.forecast
	if f.commits.proposed++; c.TableVersion != l.table.Version {
		f.doubtAll()
	}
	return ticket{f.commits.proposed, f.others.proposed}
}

// doubtAll says that any of the commits that have been proposed so far may fail to take effect.
func (f *forecast) doubtAll() { f.doubtfulThrough = f.commits.proposed }

// distance returns by how many LSNs a commit that is not yet applied lies ahead, or 0 if nobody can tell yet.
func (f *forecast) distance(t ticket) api.LSN {
	if f.others.applied < t.othersBefore || f.commits.applied < f.doubtfulThrough {
		return 0
	}
	return api.LSN(t.number - f.commits.applied)
}

// ahead is what the earlier holders of a write's latch mean for it. It is zero if there are none.
type ahead struct {
	// last is the latest of them that changes the record and is not yet applied, or nil.
	last *write
	// refusal says that one after that has a refusal which needs the record as it is.
	refusal bool
	// hiddenFrom is the index shard for whose sake some of them are hidden or will be, or 0.
	hiddenFrom api.ShardID
}

// lookAhead reports whether a write may follow those before it.
func (l *leader) lookAhead(w *write, guard *locks.Guard) (a ahead, mayFollow bool) {
	if guard.Before() == nil {
		return a, true
	}
	// A term's first commit skips some LSNs.
	if l.state.WrittenIn != l.term.Number() {
		return a, false
	}
	// What the leader writes by itself is in no hurry, and should go by the definition as it is in its turn.
	if w.repair != nil || w.expiredBy != "" || l.locks.Withholds() {
		return a, false
	}
	for g := guard.Before(); g != nil; g = g.Before() {
		earlier := writeOf(g)
		if earlier == nil || earlier.stage < proposed || earlier.isAnotherTryOf(w) {
			return a, false
		}
		if earlier.stage == settled {
			continue
		}
		if leave := earlier.invalidation.mutation; leave != nil {
			a.hiddenFrom = leave.Shard
		}
		if earlier.stage != proposed {
			continue
		}
		if l.forecast.distance(earlier.ticket) == 0 || !earlier.leavesPlainRecord() {
			return a, false
		}
		if a.last == nil && earlier.commit.Op != wire.Commit_ABORT {
			a.last = earlier
		}
		a.refusal = a.refusal || a.last == nil && len(earlier.commit.RefusedKey) > 0
	}
	return a, true
}

// isAnotherTryOf leaves out the times in the ids, in which the tries of a stamped write differ.
func (w *write) isAnotherTryOf(other *write) bool {
	return len(w.request) > 0 && len(other.request) > 0 && bytes.Equal(w.request[timeBytes:], other.request[timeBytes:])
}

// leavesPlainRecord reports whether readProposed tells all that the next write needs to know of a commit.
func (w *write) leavesPlainRecord() bool {
	c := w.commit
	return c.Tombstone == nil && !c.HadTombstone && (len(w.whole) > 0 || c.Op == wire.Commit_ABORT || c.Op == wire.Commit_DELETE)
}

// readProposed is readInto for the record as a write that has been proposed will leave it.
func (l *leader) readProposed(stored *wire.Stored, w *write) (unpatched []byte) {
	failpoint.Hit("write-follows")
	shortcut.Took(shortcut.Pipelining)
	c := w.commit
	w.foreseenAt = l.state.Lsn + l.forecast.distance(w.ticket)
	if c.Op == wire.Commit_DELETE {
		return nil
	}
	// No other command comes before the commit, so the newest epoch is still the same then.
	fillStored(stored, c, w.foreseenAt, l.newestEpochNumber())
	stored.Record = w.whole
	return w.unpatched
}

// wouldShowHidden reports whether a commit would tell an index shard of a change that is hidden for another's sake.
func (l *leader) wouldShowHidden(c *wire.Commit, a ahead) bool {
	return a.hiddenFrom != 0 && slices.ContainsFunc(c.Mutations, func(m *wire.Mutation) bool {
		return m.Shard != a.hiddenFrom && !l.invalidator.showsNothingYet(m.Shard)
	})
}

// beginInTurn takes a write that has just got its latch.
func (l *leader) beginInTurn(w *write) {
	if before := w.guard.Before(); before != nil {
		now := l.term.Now()
		w.dueAt = now - keyBurst
		if earlier, isWrite := before.Owner.(*write); isWrite {
			w.dueAt = max(w.dueAt, earlier.dueAt+earlier.gap())
		}
		if w.dueAt > now {
			l.term.After(w.dueAt-now+keyPause, func() { l.term.Share(w.req, w.slot.onTurn) })
			return
		}
	}
	l.term.Share(w.req, w.slot.onTurn)
}

// gap returns how long after this write the next of its key is due. Each mutation beyond the first adds half.
func (w *write) gap() time.Duration {
	return min(keyGap*time.Duration(max(len(w.commit.GetMutations()), 1)+1)/2, maxKeyGap)
}

// lineTooLong refuses a write that has just begun to wait, if its key is offered more than it can take.
func (l *leader) lineTooLong(w *write) *api.Error {
	now := l.term.Now()
	// Writes that cannot overlap take a commit each, so even a short line may be too long for this one.
	bound := locks.Bound{Waiters: minWaiters, Wait: maxLatchWait, Patience: max(w.req.Deadline-now, 0) / 2}
	if !w.guard.MayWait(now, &bound) || w.guard.Waiters() > maxWaiters {
		return shard.Overloaded(l.term, cause.Write, cause.RecordBusy, "one record of table %q is written faster than it can be", l.table.Name)
	}
	return nil
}
