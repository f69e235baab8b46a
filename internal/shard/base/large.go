package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An index shard judges its backlog by its queue. But a few large entries are no queue, and most of them wait here
// or on the way, where it cannot see them. So the source follows each until the index shard has logged it, which that tells at once.
// Meanwhile its writer stays charged for it, which bounds their bytes, and its age is the backlog that other large entries meet.
//
// An age shows too late for a burst, since lag ends only once an index shard has everything. So a large write commits
// only when each of its index shards can take it, and all that it has yet to log, in one fetch.

const (
	// An index shard whose checkpoint has stood still for so long is out of service, and is not waited for until that moves.
	stalledAfter = 2 * time.Second
	// A byte may take this long to reach an index shard that is in service.
	slowestByte = time.Microsecond
	// Writes are refused while the shard has let in so many bytes of large entries that are not yet logged.
	maxUnloggedBytes = 4 * maxBytesRead
	// An index shard's sources share a window of unlogged bytes. Each one's part leaves room in a fetch for small entries.
	windowBytes                    = 3 * maxBytesRead
	minWindowBytes, maxWindowBytes = 64 << 10, maxBytesRead * 7 / 8
	// All entries of a change count as large if together they have this size.
	bulkyBytes = 16 * wire.LargeBytes
	// A write that has waited so long for its turn is refused. It holds back the resolved watermark meanwhile.
	turnTimeout = time.Second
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
	bytes   int           // of those, and of the ones that are proposed
	movedAt time.Duration // when its checkpoint last rose
	stalled bool
	queued  bool // some write waits for its turn here
}

// scale weighs the entries of one change. Many small ones, as a list gives, are as much to log as a large one.
type scale struct{ bulky bool }

func scaleOf(mutations []*wire.Mutation) scale {
	size := 0
	for _, e := range mutations {
		size += scale{bulky: true}.largeBytes(e)
	}
	return scale{size >= bulkyBytes}
}

// largeBytes returns an entry's size if it counts as large, or else 0. A commit leaves out the records that entries carry.
func (s scale) largeBytes(e *wire.Mutation) int {
	switch {
	case s.bulky && e.Carries:
		return schema.MaxCarriedBytes
	case s.bulky || e.Large():
		return len(e.Fields)
	}
	return 0
}

func largeBytesOf(c *wire.Commit) (bytes int) {
	s := scaleOf(c.Mutations)
	for _, e := range c.Mutations {
		bytes += s.largeBytes(e)
	}
	return bytes
}

// countLarge counts an attempt's large entries for as long as it is charged. It begins before the commit, or a burst would
// all be let in. And it is one count for all indexes, since those share their nodes' time.
func (t *throttle) countLarge(w *write) {
	if bytes, release := largeBytesOf(w.commit), w.release; bytes > 0 {
		t.largeBytes += bytes
		w.release = func() {
			t.largeBytes -= bytes
			release()
		}
	}
}

// awaited returns the feed that a mutation is for, if the mutation is large and that index shard is in service.
func (t *throttle) awaited(e *wire.Mutation, s scale) *feed {
	if s.largeBytes(e) == 0 {
		return nil
	}
	if f := t.leader.feeder.feeds[e.Shard]; f != nil && !f.unlogged.stalled && !t.absent(f) {
		return f
	}
	return nil
}

// part is what a write adds to one index shard's unlogged bytes.
type part struct {
	to    *unlogged
	bytes int
}

// commitInTurn takes an attempt whose intents are placed. To the rest of the shard its wait is that of a slow claim.
func (t *throttle) commitInTurn(w *write) {
	l := t.leader
	if largeBytesOf(w.commit) == 0 {
		l.decide(w)
		return
	}
	w.queuedAt = l.term.Now()
	t.offerTurn(w)
}

// offerTurn decides an attempt, or has it wait. None overtakes another for the same index shard, so the largest get through too.
func (t *throttle) offerTurn(w *write) {
	l := t.leader
	window, fits := min(max(windowBytes/len(l.table.Ranges), minWindowBytes), maxWindowBytes), true
	w.parts, w.waited = w.parts[:0], l.term.Now()-w.queuedAt
	s := scaleOf(w.commit.Mutations)
	for _, e := range w.commit.Mutations {
		if f := t.awaited(e, s); f != nil {
			u := &f.unlogged
			w.parts = append(w.parts, part{u, s.largeBytes(e)})
			fits = fits && !u.queued && (u.bytes == 0 || u.bytes+s.largeBytes(e) <= window)
		}
	}
	switch {
	case w.req.Answered():
		w.parts = nil
		l.abort(w, deadlinePassed())
	case fits:
		w.countParts(1)
		l.decide(w)
	case w.waited >= turnTimeout:
		w.parts = nil
		l.abort(w, t.indexIsSlow())
	default:
		t.awaitingTurn = append(t.awaitingTurn, w)
		for _, p := range w.parts {
			p.to.queued = true
		}
	}
}

// giveTurns offers the waiting attempts their turns again. Each commit that it proposes says that all changes are
// revealed but those hidden now. So it must not be called between a commit's apply and its hiding: the next leader
// would take that change for revealed, though its index shard has not acknowledged it.
func (t *throttle) giveTurns() {
	waiting := t.awaitingTurn
	t.awaitingTurn = nil
	for _, w := range waiting {
		for _, p := range w.parts {
			p.to.queued = false
		}
	}
	for _, w := range waiting {
		t.offerTurn(w)
	}
}

func (w *write) countParts(sign int) {
	for _, p := range w.parts {
		p.to.bytes += sign * p.bytes
	}
}

// followLarge takes the mutations of an attempt that has just been applied, and releases that once no index shard is waited for.
func (t *throttle) followLarge(w *write, mutations []*wire.Mutation) {
	l := t.leader
	w.countParts(-1)
	var c *largeChange
	s := scaleOf(mutations)
	for _, e := range mutations {
		f := t.awaited(e, s)
		if f == nil {
			continue
		}
		if c == nil {
			c = &largeChange{lsn: l.state.Lsn, at: l.term.Now() - w.waited, release: w.release}
		}
		c.holders++
		f.unlogged.entries = append(f.unlogged.entries, largeEntry{c, s.largeBytes(e)})
		f.unlogged.bytes += s.largeBytes(e)
	}
	if c == nil {
		w.release()
	}
}

// absent reports whether an index shard has stopped fetching, for longer than its entries may take to reach it. One that has
// not had the time to find a new leader is waited for like any other. So is one that is being built, since its memory is at stake too.
func (t *throttle) absent(f *feed) bool {
	l := t.leader
	silence := l.term.Now() - max(f.heardAt, f.summarizedAt(), l.electedAt)
	return silence >= backlogTTL+time.Duration(f.unlogged.bytes)*slowestByte
}

// longestChase returns for how long a live index shard has been fetching without reaching the end of the log. It must read past
// all large entries, whoever they are for. One that takes much longer is recovering from an outage, and is not waited for.
func (t *throttle) longestChase() (longest time.Duration) {
	l := t.leader
	for _, f := range l.feeder.feeds {
		if chase := l.term.Now() - f.behindSince; f.behindSince != 0 && chase < 2*stalledAfter && !t.absent(f) {
			longest = max(longest, chase)
		}
	}
	return longest
}

// logged takes a checkpoint that has risen.
func (u *unlogged) logged(checkpoint api.LSN, now time.Duration) {
	u.movedAt, u.stalled = now, false
	for len(u.entries) > 0 && u.entries[0].lsn <= checkpoint {
		u.entries[0].drop()
		u.bytes -= u.entries[0].bytes
		u.entries = u.entries[1:]
	}
}

// age returns how long the oldest change has waited, for its turn and since its commit.
func (u *unlogged) age(now time.Duration) time.Duration {
	if len(u.entries) == 0 {
		return 0
	}
	return now - u.entries[0].at
}

func (u *unlogged) forget() {
	for _, c := range u.entries {
		c.drop()
		u.bytes -= c.bytes
	}
	u.entries = nil
}

// forgetAbsent stops waiting for the index shards that are out of service.
func (t *throttle) forgetAbsent(now time.Duration) {
	if t.largeBytes == 0 {
		return
	}
	for _, f := range t.leader.feeder.feeds {
		u := &f.unlogged
		if len(u.entries) == 0 {
			continue
		}
		if u.stalled = min(u.age(now), now-u.movedAt) > stalledAfter; u.stalled || t.absent(f) {
			u.forget()
		}
	}
}
