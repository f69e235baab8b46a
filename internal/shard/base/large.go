package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An index shard judges its backlog by its queue. But a few large entries are no queue, and most of them wait here
// or on the way, where it cannot see them. So the source follows each until the index shard has logged it, which that tells at once.
// Meanwhile its writer stays charged for it, which bounds their bytes, and its age is the backlog that other large entries meet.

const (
	// An index shard whose checkpoint has stood still for so long is out of service, and is not waited for until that moves.
	stalledAfter = 2 * time.Second
	// Lag ends only once an index shard has everything, so a source's indexes are never left more to fetch than takes a few round trips.
	maxUnloggedBytes = 4 * maxBytesRead
)

// largeChange is a change with large entries that some index shard has yet to log.
type largeChange struct {
	lsn     api.LSN
	at      time.Duration
	holders int
	release func()
}

func (c *largeChange) drop() {
	if c.holders--; c.holders == 0 {
		c.release()
	}
}

// largeEntry is one index shard's part of such a change.
type largeEntry struct {
	*largeChange
	bytes int
}

// unlogged is the large entries that one index shard has yet to log, in order.
type unlogged struct {
	entries []largeEntry
	bytes   int
	movedAt time.Duration // when its checkpoint last rose
	stalled bool
}

func largeBytesOf(c *wire.Commit) (bytes int) {
	for _, e := range c.Mutations {
		if e.Large() {
			bytes += len(e.Fields)
		}
	}
	return bytes
}

// countLarge counts an attempt's large entries for as long as it is charged. It begins before the commit, or a burst would
// all be let in. And it is one count for all indexes, since those share their nodes' time.
func (l *leader) countLarge(w *write) {
	if bytes, release := largeBytesOf(w.commit), w.release; bytes > 0 {
		l.largeBytes += bytes
		w.release = func() {
			l.largeBytes -= bytes
			release()
		}
	}
}

// followLarge takes the mutations of a change that has just been applied, and calls release once no index shard is waited for.
func (l *leader) followLarge(mutations []*wire.Mutation, release func()) {
	var c *largeChange
	for _, e := range mutations {
		f := l.feeds[e.Shard]
		if !e.Large() || f == nil || f.unlogged.stalled || l.silent(f) {
			continue
		}
		if c == nil {
			c = &largeChange{lsn: l.state.Lsn, at: l.term.Now(), release: release}
		}
		c.holders++
		f.unlogged.entries = append(f.unlogged.entries, largeEntry{c, len(e.Fields)})
		f.unlogged.bytes += len(e.Fields)
	}
	if c == nil {
		release()
	}
}

// silent reports whether an index shard has stopped fetching. One that is being built is waited for like any other, since its memory is at stake too.
func (l *leader) silent(f *feed) bool { return f.heardAt == 0 || l.term.Now()-f.heardAt >= backlogTTL }

// logged takes a checkpoint that has risen.
func (u *unlogged) logged(checkpoint api.LSN, now time.Duration) {
	u.movedAt, u.stalled = now, false
	for len(u.entries) > 0 && u.entries[0].lsn <= checkpoint {
		u.entries[0].drop()
		u.bytes -= u.entries[0].bytes
		u.entries = u.entries[1:]
	}
}

// age returns how long the oldest change has waited.
func (u *unlogged) age(now time.Duration) time.Duration {
	if len(u.entries) == 0 {
		return 0
	}
	return now - u.entries[0].at
}

// backlog returns what another large entry meets.
func (u *unlogged) backlog(now time.Duration) time.Duration {
	if u.bytes >= maxUnloggedBytes {
		return refuseAll
	}
	return u.age(now)
}

func (u *unlogged) forget() {
	for _, c := range u.entries {
		c.drop()
	}
	u.entries, u.bytes = nil, 0
}

// forgetAbsent stops waiting for the index shards that are out of service.
func (l *leader) forgetAbsent(now time.Duration) {
	for _, f := range l.feeds {
		u := &f.unlogged
		if len(u.entries) == 0 {
			continue
		}
		if u.stalled = min(u.age(now), now-u.movedAt) > stalledAfter; u.stalled || l.silent(f) {
			u.forget()
		}
	}
}
