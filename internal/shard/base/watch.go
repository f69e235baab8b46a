package base

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/layout"
	"github.com/ledgerline/ledgerline/internal/shard/base/patch"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// A shard keeps nothing about those who read its changes. Each request brings a position, and its answer the next.
//
// A snapshot is the records that have not changed since it began, and the others come as changes. So it needs no view
// of the past, and can take as long as changes are kept. A reader never gets a key's versions twice, or out of order.

const (
	// One answer goes through at most so many rows, or bytes of them, wanted or not. More would hold up lookups.
	maxWatchedRows, maxWatchedBytes = layout.SliceRows, changefeed.AnswerBytes
	// A change waits so long for company, before it goes to those who wait for one.
	watchGather = 5 * time.Millisecond
	// An answer costs as much as several writes, so a busy shard lets this much time pass between two that are not full.
	watchPace = 50 * time.Millisecond
	// lastCutUs is the end of the year 9999. A cut moves a shard's time on, and must leave room for later changes.
	lastCutUs = 253402300800e6
)

// watcher is a request that waits for the next change.
type watcher struct {
	*shard.Request
	woken bool
}

func (w *watcher) ended() bool { return w.woken || w.Answered() }

// watch is called after a barrier. Once the prepared branches have ended, the horizon has passed every acknowledged
// write.
func (l *leader) watch(req *shard.Request, ask *api.ShardChangesRequest) {
	l.afterPrepared(req, func() { l.watchNow(req, ask) })
}

// horizon returns the time up to which the shard has all the changes that it will ever have.
func (m *machine) horizon() int64 { return m.ledger.Horizon(m.state.Captured.TimeUs) }

func (l *leader) watchNow(req *shard.Request, ask *api.ShardChangesRequest) {
	if err := l.checkWatch(req); err != nil {
		req.Fail(err)
		return
	}
	switch s, from := l.state.Captured, ask.From; {
	case from.TimeUs == 0 && ask.Start == api.ChangesRequest_SNAPSHOT && l.horizon() < s.TimeUs:
		// A snapshot needs a time and a version that divide the changes alike. The answer reads nothing aside.
		l.txns.WhenQuiet(req, func() { l.watchNow(req, ask) })
	case from.TimeUs == 0:
		l.replyWithChanges(req, &api.ShardChangesReply{To: l.startOf(ask), More: ask.Start != api.ChangesRequest_NOW})
	case from.Snapshot != nil:
		l.term.Background(func(finish func()) { l.readChanges(req, finish) })
	case ask.Backup && ask.UntilUs > s.TimeUs:
		l.propose(&wire.BaseCommand{Advance: &wire.Advance{TimeUs: ask.UntilUs, Timeline: l.newTimeline()}}, func(any) {
			l.term.After(0, func() { l.watch(req, ask) })
		})
	case ask.Backup && ask.UntilUs > l.horizon():
		l.watch(req, ask)
	case from.TimeUs == s.TimeUs && ask.WaitMs > 0:
		l.addWatcher(req)
	case ask.WaitMs > 0 && ask.UntilUs == 0 && l.tail.fits(from.TimeUs, int(ask.Limit), roomFor(ask)):
		l.addWatcher(req)
		l.wakeWatchers()
	default:
		l.readChanges(req, func() {})
	}
}

func roomFor(ask *api.ShardChangesRequest) (bytes int) {
	return int(cmp.Or(ask.MaxBytes, math.MaxInt32))
}

func (l *leader) addWatcher(req *shard.Request) {
	w := &watcher{Request: req}
	l.watchers = append(l.watchers, w)
	l.term.After(req.Dwell(), func() { l.wake(w) })
}

// checkWatch refuses a request that the shard cannot answer without a gap.
func (l *leader) checkWatch(req *shard.Request) *api.Error {
	ask := req.GetChanges()
	from, absent := ask.From, changefeed.Absent(l.table, ask.Backup)
	switch view := l.term.View(); {
	case l.closed():
		return l.gone()
	case from == nil || from.First > from.Last || from.TimeUs < 0 || !l.ownsSpan(changefeed.Span(from)):
		return api.Errorf(api.Error_INVALID, "the span does not belong to shard %d", l.id)
	case ask.UntilUs < 0 || ask.UntilUs > lastCutUs:
		return api.Errorf(api.Error_INVALID, "until_us must be a commit time, in microseconds since 1970")
	case absent != nil && (view.Version < req.CatalogVersion ||
		view.Table(l.table.Id).GetVersion() > max(l.table.Version, l.putOff.version)):
		return api.Errorf(api.Error_UNAVAILABLE, "shard %d has yet to log the latest definition of its table", l.id)
	case absent != nil, from.TimeUs == 0:
		return absent
	case from.TimeUs < l.state.Captured.FloorUs:
		return api.Errorf(api.Error_CURSOR_EXPIRED, "table %q no longer has all the changes after this cursor; begin again with a snapshot, and keep changes for longer or read them sooner", l.table.Name)
	case !l.goesOnFrom(from, ask.Backup):
		return api.Errorf(api.Error_CURSOR_EXPIRED, "since this cursor, the feed of table %q has been switched off, or "+
			"shard %d has lost changes with the disks that had them; begin again with a snapshot", l.table.Name, l.id)
	}
	return nil
}

func (l *leader) startOf(ask *api.ShardChangesRequest) *api.FeedPosition {
	s := l.state.Captured
	start := &api.FeedPosition{First: ask.From.First, Last: ask.From.Last, TimeUs: l.horizon(), Timeline: s.Timeline}
	switch ask.Start {
	case api.ChangesRequest_SNAPSHOT:
		start.Snapshot = &api.SnapshotPosition{Version: s.Version}
	case api.ChangesRequest_OLDEST:
		keep := time.Duration(l.table.Changes.GetKeepS()) * time.Second
		start.TimeUs = min(max(s.FloorUs, s.SinceUs, l.term.AgreedTime().Add(-keep).UnixMicro()), start.TimeUs)
	default:
	}
	return start
}

func (l *leader) wakeWatchers() {
	if len(l.watchers) == 0 || l.waking {
		return
	}
	l.waking = true
	l.term.After(max(watchGather, l.changesReadAt+watchPace-l.term.Now()), func() {
		watchers := l.watchers
		l.watchers, l.waking = nil, false
		for _, w := range watchers {
			l.wake(w)
		}
	})
}

func (l *leader) wake(w *watcher) {
	if !w.ended() {
		w.woken = true
		l.readChanges(w.Request, func() {})
	}
}

// readChanges checks the position again once it has read, since changes may have been dropped meanwhile.
func (l *leader) readChanges(req *shard.Request, finish func()) {
	if err := l.checkWatch(req); err != nil || req.Answered() {
		finish()
		req.Fail(err)
		return
	}
	ask, s := req.GetChanges(), l.state.Captured
	r := &changeReader{
		table: l.table, bare: ask.Backup, reply: &api.ShardChangesReply{To: ask.From.CloneVT()},
		rows: max(int(ask.Limit), 1), bytes: roomFor(ask),
		throughUs: max(min(cmp.Or(ask.UntilUs, s.TimeUs), l.horizon()), ask.From.TimeUs),
	}
	read, timeline := r.readSnapshot, ask.From.Timeline
	if ask.From.Snapshot == nil {
		read, timeline = r.readChanges, s.Timeline
	}
	done := func() {
		finish()
		if err := cmp.Or(l.checkWatch(req), l.withheldChanges(r.reply.Changes)); err != nil {
			req.Fail(err)
		} else if req.Reserve(l.term.Rand(), r.reply.SizeVT()) {
			r.reply.To.Timeline = timeline
			l.replyWithChanges(req, r.reply)
		}
	}
	switch {
	case ask.From.Snapshot == nil && ask.From.TimeUs == r.throughUs:
		done()
	case ask.From.Snapshot == nil && l.readFromTail(r):
		done()
	case req.Reserve(l.term.Rand(), min(r.bytes, maxWatchedBytes+2*record.MaxSerializedBytes)):
		l.term.ReadAside(read, done)
	default:
		finish()
	}
}

// readFromTail reports whether the tail had the reader's changes. If there is none, it begins one for the next time.
func (l *leader) readFromTail(r *changeReader) bool {
	fromUs := r.reply.To.TimeUs
	if l.changesReadAt = l.term.Now(); l.tail == nil {
		l.tail = &tail{afterUs: l.state.Captured.TimeUs}
	}
	if !l.tail.covers(fromUs) {
		return false
	}
	r.readChangesBy(l.tail.scan)
	l.tail.follow(fromUs)
	return true
}

// withheldChanges says why a reader may not see some changes yet (reconcile.go), or is nil.
func (l *leader) withheldChanges(changes []*api.Change) *api.Error {
	if l.reconciling == nil {
		return nil
	}
	for _, c := range changes {
		if key, err := schema.Key(l.table, c.Record); err == nil { // A delete has no record.
			if refusal := l.locks.Withheld(key, c.Record); refusal != nil {
				return refusal
			}
		}
	}
	return nil
}

// replyWithChanges waits for every hidden change, since even a bare position may lead a reader to one.
func (l *leader) replyWithChanges(req *shard.Request, reply *api.ShardChangesReply) {
	reply.NowUs = max(l.term.ClusterTime().UnixMicro(), l.state.Captured.TimeUs)
	l.replyOnceRevealed(req, &wire.Reply{Result: &wire.Reply_Changes{Changes: reply}}, func([]byte) bool { return true })
}

// changeReader reads one answer, off the lane.
type changeReader struct {
	table *api.Table
	// bare leaves out what a backup does not need.
	bare      bool
	throughUs int64
	// rows and bytes are what the answer still has room for.
	rows, bytes             int
	examined, examinedBytes int
	reply                   *api.ShardChangesReply
}

func (r *changeReader) wants(hash uint64) bool {
	return r.reply.To.First <= hash && hash <= r.reply.To.Last
}

// goesOn is asked before each row.
func (r *changeReader) goesOn(size int) bool {
	r.reply.More = r.rows <= 0 || r.examined >= maxWatchedRows || r.examinedBytes >= maxWatchedBytes
	r.examined, r.examinedBytes = r.examined+1, r.examinedBytes+size
	return !r.reply.More
}

// fits is asked before a wanted row is added.
func (r *changeReader) fits(c *api.Change) bool {
	if size := len(c.Key) + len(c.Record) + len(c.Old); size > r.bytes {
		r.reply.More, r.reply.NextBytes = true, uint32(size)
	}
	return !r.reply.More
}

func (r *changeReader) add(c *api.Change) {
	r.rows, r.bytes = r.rows-1, r.bytes-len(c.Key)-len(c.Record)-len(c.Old)
	r.reply.Changes = append(r.reply.Changes, c)
}

func (r *changeReader) readChanges(space kv.Reader) {
	r.readChangesBy(func(from, before []byte, visit func(key, value []byte) bool) { space.Scan(from, before, false, visit) })
}

// readChangesBy never ends between two rows of one time, which a merged shard may have from different parents.
func (r *changeReader) readChangesBy(scan func(from, before []byte, visit func(key, value []byte) bool)) {
	to := r.reply.To
	scan(capturedAt(to.TimeUs+1), capturedAt(r.throughUs+1), func(key, value []byte) bool {
		at := timeOfRow(key)
		tied := at == to.TimeUs
		to.TimeUs = max(to.TimeUs, at-1) // If the answer ends here, the reader's lag is the age of this row.
		if !tied && !r.goesOn(len(value)) {
			return false
		}
		if r.wants(hashOfRow(r.table, key)) {
			c := r.decode(key, value)
			if !tied && !r.fits(c) {
				return false
			}
			r.add(c)
		}
		to.TimeUs = at
		return true
	})
	if !r.reply.More {
		to.TimeUs = r.throughUs
	}
}

func (r *changeReader) decode(key, row []byte) *api.Change {
	var stored wire.StoredChange
	wire.MustReread(&stored, row)
	c := &api.Change{Version: stored.Version, TimeUs: timeOfRow(key), Record: slices.Clone(stored.Record)}
	if !r.bare || len(c.Record) == 0 {
		c.Key = keys.Document(r.table.Key, recordKeyOfRow(key))
	}
	if len(stored.Transaction) > 0 && !r.bare {
		c.Transaction = schema.RequestID(stored.Transaction).String()
	}
	switch {
	case r.bare:
	case stored.Patched:
		c.Old = patch.Patch(stored.Old).Apply(nil, c.Record)
	default:
		c.Old = slices.Clone(stored.Old)
	}
	return c
}

func (r *changeReader) readSnapshot(space kv.Reader) {
	at := r.reply.To.Snapshot
	r.reply.To.Snapshot = nil
	records := layout.ReaderOf(space)
	records.Scan(at.Key, nil, func(key []byte, stored *wire.Stored) bool {
		unchanged := stored.Version != 0 && stored.Version <= at.Version
		if r.goesOn(len(stored.Record)) && unchanged && r.wants(schema.RecordHash(r.table, key)) {
			c := &api.Change{Version: stored.Version, Record: bytes.Clone(stored.Record)}
			if !r.bare {
				c.Key = keys.Document(r.table.Key, key)
			}
			if r.fits(c) {
				r.add(c)
			}
		}
		if r.reply.More {
			r.reply.To.Snapshot = &api.SnapshotPosition{Key: bytes.Clone(key), Version: at.Version}
		}
		return !r.reply.More
	})
	r.reply.More = true // The changes are still to come.
}
