package base

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/captured"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A shard keeps nothing about those who read its changes. Each request brings a position, and its answer the next.
//
// A snapshot is the records that have not changed since it began, and the others come as changes. So it needs no view
// of the past, and can take as long as changes are kept. A reader never gets a key's versions twice, or out of order.
// If such a change were lost, its record would come neither way. So the position also names the last change that the
// snapshot has relied on, until the reader has got that.

const (
	// The tail of changes in memory is dropped if nobody has read for so long.
	tailTimeout = time.Second
	// A change waits so long for company, before it goes to those who wait for one.
	watchGather = 5 * time.Millisecond
	// An answer costs as much as several writes, so a busy shard lets this much time pass between two that are not full.
	watchPace = 50 * time.Millisecond
	// watchPatience is ample for the prepared branch of a transaction whose shards all serve.
	watchPatience = 100 * time.Millisecond
	// lastCutUs is the end of the year 9999. A cut moves a shard's time on, and must leave room for later changes.
	lastCutUs = 253402300800e6
)

// watchers answers the readers of the shard's changes, and holds those that wait for the next one.
type watchers struct {
	leader  *leader
	waiting []*watcher // Open requests bound them.
	waking  bool       // A timer is set that wakes them all.
	// readAt is when a reader was last given changes.
	readAt time.Duration
}

// tick lets go of what was kept for readers who have gone.
func (ws *watchers) tick(now time.Duration) {
	if len(ws.waiting) > 0 {
		ws.waiting = slices.DeleteFunc(ws.waiting, (*watcher).ended)
	}
	if now-ws.readAt > tailTimeout {
		ws.leader.tail = nil
	}
}

// watcher is a request that waits for the next change.
type watcher struct {
	*shard.Request
	woken bool
}

func (w *watcher) ended() bool { return w.woken || w.Answered() }

// watch is called after a barrier. Once the prepared branches have ended, the horizon has passed every acknowledged
// write. Their homes may be down, so a reader that is behind the horizon is soon given the changes up to there instead.
func (ws *watchers) watch(req *shard.Request, ask *api.ShardChangesRequest) {
	l, w := ws.leader, &watcher{Request: req}
	l.afterPrepared(req, func() {
		if !w.woken {
			w.woken = true
			ws.watchNow(req, ask)
		}
	})
	if w.ended() || ask.Backup || ask.From.GetTimeUs() == 0 || ask.From.Snapshot != nil {
		return
	}
	l.term.After(watchPatience, func() {
		horizon := l.horizon()
		unreached := func(timeUs int64) bool { return timeUs > horizon }
		if !w.ended() && ask.From.TimeUs < horizon && !slices.ContainsFunc(ask.PastsAtUs, unreached) {
			w.woken = true
			ws.read(req, true, func() {})
		}
	})
}

// horizon returns the time up to which the shard has all the changes that it will ever have.
func (m *machine) horizon() int64 { return m.ledger.Horizon(m.state.Captured.GetTimeUs()) }

func (ws *watchers) watchNow(req *shard.Request, ask *api.ShardChangesRequest) {
	l := ws.leader
	if err := ws.check(req); err != nil {
		req.Fail(err)
		return
	}
	switch s, from := l.state.Captured, ask.From; {
	case from.TimeUs == 0 && ask.Start == api.ChangesRequest_SNAPSHOT && l.horizon() < s.TimeUs:
		// A snapshot needs a time and a version that divide the changes alike. The answer reads nothing aside.
		l.txns.WhenQuiet(req, func() { ws.watchNow(req, ask) })
	case from.TimeUs == 0:
		more, trimmed := ask.Start != api.ChangesRequest_NOW, l.trimmed(changefeed.Span(from))
		start := ws.startOf(ask, changefeed.Span(from))
		ws.replyWithChanges(req, &api.ShardChangesReply{To: start, Starts: ws.startsOf(ask), More: more, Trimmed: trimmed})
	case from.Snapshot != nil:
		l.term.Schedule(cause.Export, req, func(finish func()) { ws.readChanges(req, finish) })
	case ask.Backup && ask.UntilUs > s.TimeUs:
		l.propose(&wire.BaseCommand{Advance: &wire.Advance{TimeUs: ask.UntilUs, Timeline: l.newTimeline()}}, func(any) {
			l.term.After(0, func() { ws.watch(req, ask) })
		})
	case ask.Backup && ask.UntilUs > l.horizon():
		ws.watch(req, ask)
	case from.TimeUs == s.TimeUs && ask.WaitMs > 0:
		ws.add(req)
	case ask.WaitMs > 0 && ask.UntilUs == 0 && l.tail.Fits(ask):
		ws.add(req)
		ws.wakeAll()
	default:
		ws.readChanges(req, func() {})
	}
}

func (ws *watchers) add(req *shard.Request) {
	w := &watcher{Request: req}
	ws.waiting = append(ws.waiting, w)
	ws.leader.term.After(req.Dwell(), func() { ws.wake(w) })
}

// check refuses a request that the shard cannot answer without a gap.
func (ws *watchers) check(req *shard.Request) *api.Error {
	l := ws.leader
	ask := req.GetChanges()
	from, absent := ask.From, changefeed.Absent(l.table, ask.Backup)
	switch view := l.term.View(); {
	case l.sealing, l.table.Dropping && !l.outlastsDrop(req):
		return l.gone()
	case from == nil || from.First > from.Last || from.TimeUs < 0 || !l.ownsSpan(changefeed.Span(from)):
		return api.Errorf(api.Error_INVALID, "the span does not belong to shard %d", l.id)
	case ask.UntilUs < 0 || ask.UntilUs > lastCutUs:
		return api.Errorf(api.Error_INVALID, "until_us must be a commit time, in microseconds since 1970")
	case absent != nil && (view.Version < req.CatalogVersion ||
		view.Table(l.table.Id).GetVersion() > max(l.table.Version, l.definer.putOff.version)):
		return api.Errorf(api.Error_UNAVAILABLE, "shard %d has yet to log the latest definition of its table", l.id)
	case from.TimeUs == 0:
		return absent
	case absent != nil:
		return api.Errorf(api.Error_CURSOR_EXPIRED, "this cursor's feed has been switched off: %s", absent.Message)
	case from.TimeUs < l.floorFor(ask):
		return api.Errorf(api.Error_CURSOR_EXPIRED, "table %q no longer has all the changes after this cursor; begin again with a snapshot, and keep changes for longer or read them sooner", l.table.Name)
	case !l.goesOnFrom(from, ask.Backup):
		return api.Errorf(api.Error_CURSOR_EXPIRED, "since this cursor, the feed of table %q has been switched off, or "+
			"shard %d has lost changes with the disks that had them; begin again with a snapshot", l.table.Name, l.id)
	}
	return changefeed.CheckPasts(ask.PastsAtUs)
}

// floorFor returns the time after which the shard has all the changes that a reader wants.
func (m *machine) floorFor(ask *api.ShardChangesRequest) int64 {
	span := changefeed.Span(ask.From)
	floorUs := captured.FloorOf(m.state.Captured, span)
	if ask.IgnoresUnchanged {
		return min(floorUs, m.trimmed(span).TimeUs)
	}
	return floorUs
}

// startsOf returns the first positions of a reader's hashes, or nil if one serves for all. Changes are kept for longer
// of a merge's quiet parent than of its busy one.
func (ws *watchers) startsOf(ask *api.ShardChangesRequest) (starts []*api.FeedPosition) {
	l := ws.leader
	if ask.Start != api.ChangesRequest_OLDEST || !l.mayUse(version.FeedStarts) {
		return nil
	}
	for _, f := range captured.FloorsOf(l.state.Captured, changefeed.Span(ask.From)) {
		if start, n := ws.startOf(ask, f.Span), len(starts); n > 0 && starts[n-1].TimeUs == start.TimeUs {
			starts[n-1].Last = start.Last
		} else {
			starts = append(starts, start)
		}
	}
	if len(starts) == 1 {
		return nil
	}
	return starts
}

func (ws *watchers) startOf(ask *api.ShardChangesRequest, span *api.HashSpan) *api.FeedPosition {
	l := ws.leader
	s := l.state.Captured
	start := &api.FeedPosition{First: span.First, Last: span.Last, TimeUs: l.horizon(), Timeline: s.Timeline}
	switch ask.Start {
	case api.ChangesRequest_SNAPSHOT:
		start.Snapshot = &api.SnapshotPosition{Version: s.Version}
	case api.ChangesRequest_OLDEST:
		oldestUs := max(captured.FloorOf(s, span), s.SinceUs)
		if !ask.Backup { // A feed does not begin with the changes that are about to go.
			keep := time.Duration(l.table.Changes.GetKeepS()) * time.Second
			oldestUs = max(oldestUs, l.term.AgreedTime().Add(-keep).UnixMicro())
		}
		start.TimeUs = min(oldestUs, start.TimeUs)
	default:
	}
	return start
}

func (ws *watchers) wakeAll() {
	l := ws.leader
	if len(ws.waiting) == 0 || ws.waking {
		return
	}
	ws.waking = true
	l.term.After(max(watchGather, ws.readAt+watchPace-l.term.Now()), func() {
		waiting := ws.waiting
		ws.waiting, ws.waking = nil, false
		for _, w := range waiting {
			ws.wake(w)
		}
	})
}

func (ws *watchers) wake(w *watcher) {
	if !w.ended() {
		w.woken = true
		ws.readChanges(w.Request, func() {})
	}
}

func (ws *watchers) readChanges(req *shard.Request, finish func()) { ws.read(req, false, finish) }

// read checks the position again once it has read, since changes may have been dropped meanwhile. An answer that has not
// waited for the prepared branches is early, and must not say that it has everything.
func (ws *watchers) read(req *shard.Request, early bool, finish func()) {
	l := ws.leader
	if err := ws.check(req); err != nil || req.Answered() {
		finish()
		req.Fail(err)
		return
	}
	ask, s := req.GetChanges(), l.state.Captured
	throughUs := max(min(cmp.Or(ask.UntilUs, s.TimeUs), l.horizon()), ask.From.TimeUs)
	reply := &api.ShardChangesReply{To: ask.From.CloneVT()}
	r := captured.NewReader(l.table, ask, throughUs, reply)
	read, timeline := r.ReadSnapshot, ask.From.Timeline
	if ask.From.Snapshot == nil {
		read, timeline = r.ReadChanges, s.Timeline
	}
	done := func() {
		finish()
		if err := cmp.Or(ws.check(req), ws.withheldChanges(reply.Changes)); err != nil {
			req.Fail(err)
		} else if req.Reserve(l.term.Rand(), min(reply.SizeVT(), maxCharge)) {
			reply.To.Timeline, reply.More = timeline, reply.More || early
			reply.Pasts = captured.PastsAt(changefeed.ModulusOf(ask.LongPasts), l.state.Captured, changefeed.Span(ask.From), ask.PastsAtUs)
			ws.noteSkipped(ask.From, reply.To)
			ws.replyWithChanges(req, reply)
		}
	}
	switch {
	case ask.From.Snapshot == nil && ask.From.TimeUs == throughUs:
		done()
	case ask.From.Snapshot == nil && ws.readFromTail(r):
		done()
	case req.Reserve(l.term.Rand(), r.MostBytes()):
		l.term.ReadAside(read, done)
	default:
		finish()
	}
}

// noteSkipped is called once an answer has been read. Any change since a snapshot began may have taken a record out of
// it, and a delete does so without a trace.
func (ws *watchers) noteSkipped(from, to *api.FeedPosition) {
	l := ws.leader
	s := l.state.Captured
	if from.Snapshot != nil && s.Version > from.Snapshot.Version && l.mayUse(version.CursorIdentities) {
		to.SkippedUs, to.Timeline = s.TimeUs, s.Timeline
	}
	if to.SkippedUs <= to.TimeUs {
		to.SkippedUs = 0
	}
}

// readFromTail reports whether the tail had the reader's changes. If there is none, it begins one for the next time.
func (ws *watchers) readFromTail(r *captured.Reader) bool {
	l := ws.leader
	if ws.readAt = l.term.Now(); l.tail == nil {
		l.tail = captured.NewTail(l.state.Captured.TimeUs)
	}
	return r.ReadTail(l.tail)
}

// withheldChanges says why a reader may not see some changes yet (reconcile.go), or is nil.
func (ws *watchers) withheldChanges(changes []*api.Change) *api.Error {
	l := ws.leader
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
func (ws *watchers) replyWithChanges(req *shard.Request, reply *api.ShardChangesReply) {
	l := ws.leader
	now, _ := l.term.SureTime() // A backup's next cut moves every shard on to this time.
	reply.NowUs = max(now.UnixMicro(), l.state.Captured.TimeUs)
	if req.GetChanges().Backup && l.mayUse(version.ErasInBackups) {
		reply.Eras, reply.LastStampMs = uint32(l.eraCount())+1, l.lastStampMs()
		reply.EarlierCalls, reply.DecidedIds = l.callsBefore(req.GetChanges()), l.decidedIDs()
	}
	l.replyOnceRevealed(req, &wire.Reply{Result: &wire.Reply_Changes{Changes: reply}}, showsAll)
}
