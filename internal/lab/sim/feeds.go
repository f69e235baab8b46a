package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/checker"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/base/captured"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// In some schedules the shop's tables have change feeds. Readers follow them through all the faults, each span at its
// own pace, and now and then cut as a backup does. The checker holds what they got to the history. They go on through a
// disaster, after which each change must still follow from the one before, unless the reader is told that it has lost
// its place.

// FeedStats counts what the readers got.
type FeedStats struct{ Changes, Cuts, Divided, Expired, Pages int }

func (s FeedStats) plus(t FeedStats) FeedStats {
	return FeedStats{s.Changes + t.Changes, s.Cuts + t.Cuts, s.Divided + t.Divided, s.Expired + t.Expired, s.Pages + t.Pages}
}

type feedReader struct {
	*client
	*history.Feed
	table api.TableID
	// rest is about how long it waits between two calls.
	rest  time.Duration
	nowUs int64
	// open counts the spans that are being read, and ended has the positions of the others.
	open  int
	ended []*api.FeedPosition
	// cursor is empty unless it reads whole pages (feedpages.go), and so counts as one span.
	cursor string
	// With draining, a span ends once it has no more. An expired reader has ended for good.
	draining, expired bool
}

// longKeepS outlasts any jump of the clocks.
const longKeepS = 300 * 24 * 3600

// retentionOfShop may have a bound in bytes, which has slow readers fall off.
func (l *workload) retentionOfShop() *api.ChangeRetention {
	if !l.feeding {
		return nil
	}
	return &api.ChangeRetention{KeepS: longKeepS, MaxShardBytes: oneOf[uint64](l.schedule, 0, 0, 0, 1000)}
}

func (l *workload) startFeeds() {
	if !l.feeding {
		return
	}
	for _, table := range l.plainTables() {
		l.readFeed(table, api.ChangesRequest_OLDEST)
		l.after(l.upTo(8*time.Second), func() { l.readFeed(table, api.ChangesRequest_SNAPSHOT) })
	}
}

func (l *workload) readFeed(table string, start api.ChangesRequest_Start) {
	if l.feedsDrained || len(l.readers) > 0 && l.readers[0].draining {
		return
	}
	name := fmt.Sprint("reader", len(l.readers))
	r := &feedReader{
		client: l.newClient(name), Feed: &history.Feed{Table: table, Reader: name, Snapshot: start == api.ChangesRequest_SNAPSHOT},
		rest: oneOf(l.schedule, 200*time.Millisecond, 4*time.Second), table: l.view.TableNamed(table).GetId(),
	}
	l.readers = append(l.readers, r)
	if table != trials { // The history has many tables of that name, so only the order of their changes is checked.
		l.history.Feeds = append(l.history.Feeds, r.Feed)
	}
	all := schema.Segment(0, 1)
	r.open++
	if table == trials || l.chance(50) {
		r.readPages(start)
		return
	}
	r.read(&api.FeedPosition{First: all.First, Last: all.Last}, start, 0)
}

// read goes on with a span, which must have no further change up to the time of its last cut.
func (r *feedReader) read(from *api.FeedPosition, start api.ChangesRequest_Start, cutUs int64) {
	table := r.view.TableNamed(r.Table)
	if r.expired || table == nil {
		r.open--
		return
	}
	if parts := changefeed.Divide(table, from); len(parts) > 1 {
		r.open, r.stats.Feeds.Divided = r.open+len(parts)-1, r.stats.Feeds.Divided+1
		for _, part := range parts {
			r.read(part, start, cutUs)
		}
		return
	}
	ask, last := &api.ShardChangesRequest{From: from, Start: start, Limit: oneOf[uint32](r.schedule, 1, 3,
		100)}, r.draining
	switch {
	case last:
		ask.Limit = 100
	case from.Snapshot == nil && from.TimeUs != 0 && r.chance(10):
		ask.Backup, ask.UntilUs, ask.Limit = true, r.nowUs, 1
	case r.chance(50):
		ask.WaitMs = 200
	}
	shard, _ := schema.SpanShard(table, changefeed.Span(from))
	r.call(shard, &wire.Request{Op: &wire.Request_Changes{Changes: ask}},
		func(call history.Call, reply *wire.Reply, err error) {
			page := reply.GetChanges()
			switch {
			case asRefusal(err).GetCode() == api.Error_CURSOR_EXPIRED:
				r.expire(table, err)
			case err != nil:
			case ask.Backup: // Its changes lack their old records, so they are read again.
				if !page.More && len(page.Changes) == 0 {
					cutUs, r.stats.Feeds.Cuts = max(cutUs, ask.UntilUs), r.stats.Feeds.Cuts+1
				}
			default:
				if from.TimeUs == 0 {
					r.noteStart(table, page)
				}
				r.take(page, cutUs, call.Done)
				if from = page.To; last && !page.More {
					r.open, r.ended = r.open-1, append(r.ended, from)
					return
				}
			}
			r.after(r.drawRest(), func() { r.read(from, start, cutUs) })
		})
}

func (r *feedReader) drawRest() time.Duration {
	if r.draining {
		return r.upTo(50 * time.Millisecond)
	}
	return r.upTo(r.rest)
}

// noteStart takes the answer that gives a span its first position. The oldest position is as old as the table's
// retention, unless the shard had already passed its bound in bytes, as it may have if earlier answers were lost.
func (r *feedReader) noteStart(table *api.Table, page *api.ShardChangesReply) {
	r.Started = r.now
	dropped := table.Changes.MaxShardBytes != 0 && page.NowUs-page.To.TimeUs < int64(table.Changes.KeepS)*1e6/2
	r.Late = r.Late || dropped && !r.Snapshot
}

// checkTrim is called once the first replica of a base shard has applied a command. Readers may be late or lose their
// place under a bound in bytes, so changes must go only when the shard has really passed that.
func (w *watched) checkTrim(trim *wire.Advance) {
	kept := w.truth.table.GetChanges()
	if trim.GetDroppedBytes() == 0 || kept.GetKeepS() != longKeepS || trim.DropThroughUs <= w.truth.inheritedFloorUs || w.process.losses > 0 {
		return
	}
	had := trim.DroppedBytes
	w.space.Scan([]byte{captured.Prefix}, []byte{captured.Prefix + 1}, false, func(key, value []byte) bool {
		had += uint64(len(key) + len(value))
		return true
	})
	if had <= kept.MaxShardBytes {
		w.process.fail("shard %d has dropped changes of its feed, though it had only %d bytes of %d", w.id, had, kept.MaxShardBytes)
	}
}

func (r *feedReader) take(page *api.ShardChangesReply, cutUs int64, now time.Duration) {
	if len(page.Changes) > 0 && page.Changes[0].TimeUs != 0 && page.Changes[0].TimeUs <= cutUs && r.losses == 0 {
		r.fail("%s got a change of time %d after a cut at %d", r.Reader, page.Changes[0].TimeUs, cutUs)
	}
	r.Add(page.Changes, now)
	r.nowUs, r.stats.Feeds.Changes = max(r.nowUs, page.NowUs), r.stats.Feeds.Changes+len(page.Changes)
}

func (r *feedReader) expire(table *api.Table, err error) {
	dropped := r.Table == trials && (table.GetId() != r.table || table.GetDropping())
	if !dropped && table.GetChanges().GetMaxShardBytes() == 0 && !r.feedsDrained {
		r.fail("%s lost its place for no reason: %v", r.Reader, err)
	}
	r.expired = true
	r.stats.Feeds.Expired++
}

// drainFeeds has the readers get all that there is.
func (w *world) drainFeeds() {
	if !w.feeding {
		return
	}
	asked := w.now
	for _, r := range w.readers {
		r.draining = true
	}
	w.feedsDrained = w.await("the readers of the feeds", func() bool {
		return !slices.ContainsFunc(w.readers, func(r *feedReader) bool { return r.open > 0 })
	})
	for _, r := range w.readers {
		if w.feedsDrained && !r.expired {
			r.Ended = asked
		}
		if r.Table == trials {
			r.checkOrder("among drops")
		}
	}
}

func (r *feedReader) checkOrder(when string) {
	if err := checker.FeedOrder(r.Feed, history.Table{Name: r.Table, Key: []string{"id"}}); err != nil {
		r.fail("%s: %v", when, err)
	}
}

func (w *world) resumeFeeds() {
	for _, r := range w.readers {
		from := r.ended
		r.draining, r.open, r.ended = false, len(from), nil
		for _, at := range from {
			r.read(at, api.ChangesRequest_OLDEST, 0)
		}
		if r.cursor != "" && !r.expired {
			r.open++
			r.readPages(api.ChangesRequest_OLDEST)
		}
	}
}

func (w *world) checkFeedsAfterDisaster() {
	if w.err != nil || len(w.readers) == 0 {
		return
	}
	w.drainFeeds()
	for _, r := range w.readers {
		r.checkOrder("after a disaster")
	}
}
