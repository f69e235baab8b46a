package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A source lease is this shard's promise to one index shard: for a while, no commit will remove an entry
// there, or outdate the record that one carries, without first placing a leave mark on it. Only under that
// promise does the index shard trust an unmarked row.
//
// A dead index shard must not stop writes, so when marks fail the leader
// stops granting, ends the last lease (extension.go), waits it out, and commits unmarked. The index
// shard then checks this source's rows on read. model/lease.pml checks this.

const (
	leaseWait = wire.SourceLeaseWait
	// A mark has failed if it takes this long, which outlasts an election.
	markTimeout = 500 * time.Millisecond
	markRetry   = 20 * time.Millisecond
	// An index shard that has stopped asking for leases may be resting, or dead. It gets this long before its lease is ended.
	restingMarkTimeout = 100 * time.Millisecond
	// After a failure, and unless a mark succeeds, nothing is granted for this long.
	noGrantTime = 2 * leaseWait
)

// lease is this leader's side of the source lease of one index shard.
type lease struct {
	// Marks are placed at least until then. It covers every grant to a fetch, also an earlier leader's. See marksUntil.
	markUntil    time.Duration
	noGrantUntil time.Duration
	// lapsed says that markUntil is from the log, and covers extensions too.
	lapsed bool
	end    *leaseEnd
	// holder is the index shard's leader that was last heard of, or nil.
	holder *holder
	// removals counts those under way there.
	removals int
}

// holder is a leader of an index shard, for as long as no other is heard of. A mark lives only in its memory.
// It is known by a random id, since a shard that is restored from backups uses its terms again.
type holder struct {
	id api.LeaderID
	// marked counts the removals under way whose marks it has.
	marked int
}

// removal is an entry that an attempt under way removes. markedAt is nil if nobody has its mark.
type removal struct {
	*lease
	markedAt *holder
}

func (s *lease) hearOf(leader api.LeaderID) {
	if s.holder == nil || s.holder.id != leader {
		s.holder = &holder{id: leader}
	}
}

// count adds to the removals under way.
func (r removal) count(n int) {
	r.removals += n
	if r.markedAt != nil {
		r.markedAt.marked += n
	}
	invariant.Check(r.removals >= 0, "a removal ends only once")
}

func (w *write) noteRemoval(f *feed, markedAt *holder) {
	r := removal{&f.lease, markedAt}
	r.count(1)
	w.removals = append(w.removals, r)
}

// usesMarks reports whether a build's shards may hold leases, so that writes must mark its entries. None is
// granted before READY is logged, and an attempt that began before that does not apply after it.
func (b *build) usesMarks() bool {
	return b.State != api.Index_BUILDING && !b.Definition.CheckOnRead
}

// lessor grants source leases, and places the marks that they promise.
type lessor struct {
	leader *leader
	lapses lapses
	end    leaseEnd
}

// mayLease reports whether any of a build's shards may get a lease now.
func (ls *lessor) mayLease(b *build) bool {
	l := ls.leader
	listed := topology.Build(l.term.View().Table(l.table.Id), b.Build)
	if !b.usesMarks() || listed.GetState() != api.Index_READY || l.definer.proposed {
		return false
	}
	if !l.reconciling.allowsLease(b) {
		return false
	}
	if b.Replaces != 0 && !l.invalidator.mayLeaseShadow() {
		return false
	}
	return true
}

// grant reports whether a fetch that has passed a barrier gets a lease. Asking turns marking on
// either way, so that the unmarked attempts drain and the next fetch gets one.
func (ls *lessor) grant(b *build, f *feed, to api.LeaderID, now time.Duration) bool {
	l := ls.leader
	if !ls.mayLease(b) {
		return false
	}
	if now >= f.noGrantUntil {
		ls.resumeGranting(f)
	}
	if now < f.noGrantUntil || ls.hasLapse(f) {
		l.wakes.refuseForNow(f)
		return false
	}
	f.hearOf(to)
	f.markUntil, f.lapsed = now+leaseWait, false
	if f.holder.marked != f.removals {
		l.wakes.refuseForNow(f)
		return false
	}
	return true
}

// leasesOutlive reports whether a definition removes a build whose shards may still trust unmarked rows. It must
// then wait. It also begins to end the leases of any build that is on its way out. A build that is replaced by a rebuild is removed before its shards have logged their seals.
func (ls *lessor) leasesOutlive(table *api.Table) bool {
	l := ls.leader
	for _, b := range l.builds {
		listed := topology.Build(table, b.Build)
		if table.Dropping || !b.usesMarks() || listed.GetState() == api.Index_READY {
			continue
		}
		for _, r := range b.Ranges {
			f := l.feeder.feedOf(b, r.Shard)
			ls.endExtensions(f)
			if !kept(listed) && l.term.Now() < f.marksUntil() {
				return true
			}
		}
	}
	return false
}

// mark calls done once an entry is marked, or need not be, or the caller has gone.
//
// The leader that acknowledges a mark has passed a barrier since it was sent, so any other that had been heard
// of by then can answer no page. One that was first heard of meanwhile may be the later, and have a lease.
func (ls *lessor) mark(w *write, leave *wire.Mutation, f *feed, done func()) {
	l := ls.leader
	if l.term.Now() >= f.marksUntil() || w.req.Answered() {
		w.noteRemoval(f, nil)
		done()
		return
	}
	if l.term.MissesMajority() { // The write cannot commit, and its mark would fail the row's pages until the shard is back.
		l.term.After(markRetry, func() { ls.mark(w, leave, f, done) })
		return
	}
	w.intend(leave)
	holder := f.holder
	if w.standing.covers(f) {
		failpoint.Hit("mark-inherited")
		w.noteRemoval(f, holder)
		done()
		return
	}
	ls.callWithMark(f, l.intentFor(leave, w, true), func(reply *wire.Reply) {
		if reply.Error != nil {
			l.term.After(markRetry, func() { ls.mark(w, leave, f, done) })
			return
		}
		if f.holder != holder {
			ls.mark(w, leave, f, done)
			return
		}
		f.hearOf(reply.GetMarkedBy())
		failpoint.Hit("mark-placed")
		ls.resumeGranting(f)
		w.noteRemoval(f, f.holder)
		done()
	})
}

// callWithMark sends a mark, and stops granting if that fails. It waits no longer than the lease lasts, for after
// that the write needs no mark. A call that was cut short for this reason says nothing against the index shard.
func (ls *lessor) callWithMark(f *feed, mark *wire.Request, done func(*wire.Reply)) {
	l := ls.leader
	timeout := min(markTimeout, f.marksUntil()-l.term.Now(), max(f.grantsUntil()-l.term.Now(), restingMarkTimeout))
	l.term.Call(f.shard, mark, timeout, func(reply *wire.Reply) {
		if reply.Error != nil && timeout == markTimeout {
			ls.stopGranting(f)
		}
		if reply.Error != nil {
			ls.endExtensions(f)
		}
		done(reply)
	})
}
