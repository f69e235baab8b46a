package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An index shard trusts this shard's unmarked rows only under a lease. While
// one may be out, a commit that removes an entry first places a leave mark on
// it. A dead index shard must not stop writes, so when marks fail the leader
// stops granting, waits out the last lease, and commits unmarked. The index
// shard then checks this source's rows on read. model/lease.pml checks this.

const (
	// leaseWait leaves the index shard's clock a quarter of slack.
	leaseWait = wire.LeaseTime * 5 / 4
	// A mark has failed if it takes this long, which outlasts an election.
	markTimeout = 500 * time.Millisecond
	markRetry   = 20 * time.Millisecond
	// After a failure, and unless a mark succeeds, nothing is granted for this long.
	distrustTime = 2 * leaseWait
)

// lease is the leader's side of one index shard's lease.
type lease struct {
	// Marks are placed until then. It covers every grant, also an earlier leader's.
	markUntil     time.Duration
	distrustUntil time.Duration
	// A mark lives in the memory of the index shard's leader. This is the latest term heard of there.
	term uint64
	// The entries there that attempts under way remove: those marked in that term, and the rest.
	marked, unmarked int
}

// cover is how one entry's removal was made known: by a mark in some term, or in term 0 not at all.
type cover struct {
	*lease
	term uint64
}

// hearOf notes a term of the index shard, and reports whether it is the latest.
func (s *lease) hearOf(term uint64) bool {
	if term > s.term {
		s.term, s.marked, s.unmarked = term, 0, s.unmarked+s.marked
	}
	return term == s.term
}

// count adds to the attempts under way.
func (c cover) count(n int) {
	if c.term != 0 && c.term == c.lease.term {
		c.marked += n
	} else {
		c.unmarked += n
	}
}

func (w *write) cover(f *feed, term uint64) {
	c := cover{&f.lease, term}
	c.count(1)
	w.covers = append(w.covers, c)
}

// marked reports whether a build's shards may hold leases. None is granted
// before READY is logged, and no commit straddles that.
func (b *build) marked() bool {
	return b.State != api.Index_BUILDING && !b.Definition.Unique && !b.Definition.CheckOnRead
}

// grant reports whether a confirmed fetch gets a lease. Asking turns marking on
// either way, so that the unmarked attempts drain and the next fetch gets one.
func (l *leader) grant(b *build, f *feed, term uint64, now time.Duration) bool {
	listed := topology.Build(l.term.View().Table(l.table.Id), b.Build)
	if !b.marked() || listed.GetState() != api.Index_READY || l.defining || now < f.distrustUntil || !f.hearOf(term) {
		return false
	}
	f.markUntil = now + leaseWait
	return f.unmarked == 0
}

// leasesOutlive reports whether a definition removes a build whose shards may
// still trust unmarked rows. It must then wait.
func (l *leader) leasesOutlive(table *api.Table) bool {
	for _, b := range l.builds {
		if table.Dropping || !b.marked() || kept(topology.Build(table, b.Build)) {
			continue
		}
		for _, r := range b.Ranges {
			if l.term.Now() < l.feedOf(b, r.Shard).markUntil {
				return true
			}
		}
	}
	return false
}

// mark calls done once an entry is marked, or need not be, or the caller has gone.
func (l *leader) mark(w *write, leave *wire.Mutation, f *feed, done func()) {
	if l.term.Now() >= f.markUntil || w.req.Answered() {
		w.cover(f, 0)
		done()
		return
	}
	w.intend(leave)
	l.term.Call(leave.Shard, intentFor(leave, w), markTimeout, func(reply *wire.Reply) {
		if reply.Error != nil {
			f.distrustUntil = l.term.Now() + distrustTime
		}
		if reply.Error != nil || !f.hearOf(reply.GetMarkedInTerm()) {
			l.term.After(markRetry, func() { l.mark(w, leave, f, done) })
			return
		}
		failpoint.Hit("mark-placed")
		f.distrustUntil = 0
		w.cover(f, f.term)
		done()
	})
}
