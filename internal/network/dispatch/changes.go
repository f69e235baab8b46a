package dispatch

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// A reader of a change feed has a part for each shard, and at most one call under way for each part. A page is made of whole
// answers, and its cursor of the positions that those lead to. So an answer that is dropped is only read again.
// A watch keeps its calls from one page to the next, and a single page gives them up.

const (
	defaultChanges, maxChanges = 1000, 10_000
	changesPageBytes           = 2 << 20
	maxChangesWait             = time.Minute
	// watchWait is how long a shard holds a call when it has nothing, and how often a watch then passes on its cursor.
	watchWait = 2 * time.Second
	// A shard is not asked again so soon after it had no more. That bounds the calls to a busy one, and is most of a change's delay.
	watchPace = 30 * time.Millisecond
	// A call that has failed for now is made again after this.
	changesRetry = 100 * time.Millisecond
)

type feedReader struct {
	*Dispatcher
	req     *api.ChangesRequest
	cluster uint64
	table   api.TableID
	// parts are in the order of their hashes, and leave no gap.
	parts []*feedPart
	// nowUs is the latest time that a shard has named, at heardAt.
	nowUs   int64
	heardAt time.Time

	life    context.Context
	calls   sync.WaitGroup
	answers chan feedAnswer
}

type feedPart struct {
	at *api.FeedPosition
	// asking says that a call is under way, and held is an answer that no page has taken yet.
	asking bool
	held   *api.ShardChangesReply
	// heard says that it has had an answer, and current that the last one left nothing out.
	heard, current bool
	// meeting says that its last call was only to catch up with its neighbours, so there may be more.
	meeting bool
	// starting says that it has only been given its first position, so its lag is a mere bound.
	starting bool
	// throughUs is a time up to which the pages have all its changes.
	throughUs int64
	// failure is why its last call failed.
	failure error
	nextAt  time.Time
}

type feedAnswer struct {
	part  *feedPart
	reply *api.ShardChangesReply
	err   error
}

// Changes reads one page of a table's change feed. It is empty and has no more only if every shard has said so.
func (d *Dispatcher) Changes(ctx context.Context, req *api.ChangesRequest) (*api.ChangesReply, error) {
	now, wait := time.Now(), min(time.Duration(req.WaitMs)*time.Millisecond, maxChangesWait)
	timeout := d.Deadline(ctx, now.Add(wait)).Sub(now)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r, end, err := d.newFeedReader(ctx, req)
	if err != nil {
		return nil, err
	}
	defer end()
	return r.page(min(timeout/4, maxSearch), min(wait, timeout-min(timeout/5, maxMargin)))
}

// Watch yields pages as changes commit, and waits through outages. The first page comes at once, and an empty one every few seconds.
func (d *Dispatcher) Watch(ctx context.Context, req *api.ChangesRequest) iter.Seq2[*api.ChangesReply, error] {
	return func(yield func(*api.ChangesReply, error) bool) {
		r, end, err := d.newFeedReader(ctx, req)
		if err != nil {
			yield(nil, err)
			return
		}
		defer end()
		for wait := time.Duration(0); ; wait = watchWait {
			page, err := r.page(0, wait)
			if err == nil {
				r.askAll(r.limit(), true)
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

func (d *Dispatcher) newFeedReader(ctx context.Context, req *api.ChangesRequest) (_ *feedReader, end func(), _ error) {
	cursor, err := changefeed.Begin(req)
	if err != nil {
		return nil, nil, err
	}
	r := &feedReader{Dispatcher: d, req: req, cluster: cursor.Cluster, table: cursor.Table, answers: make(chan feedAnswer)}
	for _, at := range cursor.Positions {
		r.parts = append(r.parts, &feedPart{at: at, throughUs: at.TimeUs})
	}
	if err := d.resolve(ctx, d.Deadline(ctx, time.Now()), func(view *topology.View) error {
		table, err := r.source(view)
		if err == nil {
			r.cluster, r.table = view.Cluster, table.Id
		}
		return err
	}); err != nil {
		return nil, nil, WithCause(ctx, err)
	}
	var cancel context.CancelFunc
	r.life, cancel = context.WithCancel(ctx)
	return r, func() {
		cancel()
		r.calls.Wait()
	}, nil
}

// source leaves it to the shards to say whether the table has a feed, since the copy of the catalog may be old.
func (r *feedReader) source(view *topology.View) (*api.Table, error) {
	switch table, err := tableNamed(view, r.req.Table); {
	case err != nil, r.table == 0, r.cluster == view.Cluster && r.table == table.Id:
		return table, err
	case r.cluster == view.Cluster && (r.table > table.Id || view.Table(r.table) != nil):
		return nil, api.Errorf(api.Error_INVALID, "the cursor is from another table than %q", table.Name)
	default:
		return nil, api.Errorf(api.Error_CURSOR_EXPIRED, "the cursor is from another cluster, or from before table %q was made or restored; begin again with a snapshot", table.Name)
	}
}

func (r *feedReader) limit() int { return int(min(cmp.Or(r.req.Limit, defaultChanges), maxChanges)) }

// page lingers for the slower shards, so that the fast ones cannot fill every page, and then waits for changes if it has none.
func (r *feedReader) page(linger, wait time.Duration) (*api.ChangesReply, error) {
	page := &changesPage{rows: r.limit(), bytes: changesPageBytes}
	lingering, waiting := time.After(linger), time.After(wait)
	lingered, waited, watching := linger == 0, wait == 0, linger == 0
	for {
		// A page needs a position on every shard, and a backup's needs every shard's time.
		complete := !r.anyPart(func(p *feedPart) bool { return p.at.TimeUs == 0 && p.held == nil || r.req.Backup != nil && !p.heard })
		settled := !r.anyPart(func(p *feedPart) bool {
			return !p.current && p.held == nil && (p.asking || !p.heard || p.failure != nil)
		})
		if complete && (settled || lingered) {
			r.take(page)
			current := !r.anyPart(func(p *feedPart) bool { return !p.current })
			switch {
			case len(page.changes) > 0 && (page.full() || current || lingered), waited && (current || watching || lingered && settled):
				return r.finish(page), nil
			case current:
				watching = watching || wait > 0
			}
		}
		r.askAll(page.rows, watching)
		select {
		case answer := <-r.answers:
			if err := r.note(answer); err != nil {
				return nil, err
			}
		case <-lingering:
			lingered = true
		case <-waiting:
			waited = true
		case <-r.crew.Life.Done():
			return nil, Closed()
		case <-r.life.Done():
			return nil, r.timedOut()
		}
	}
}

func (r *feedReader) anyPart(is func(*feedPart) bool) bool { return slices.ContainsFunc(r.parts, is) }

func (r *feedReader) timedOut() error {
	err := api.Errorf(api.Error_UNAVAILABLE, "a shard of table %q did not answer in time", r.req.Table)
	for _, p := range r.parts {
		if p.failure != nil {
			err = asError(p.failure)
		}
	}
	return WithCause(r.life, err)
}

// note takes an answer, and the others that are there. It returns the first error that no retry can mend.
func (r *feedReader) note(a feedAnswer) error {
	for {
		p := a.part
		p.asking, p.failure = false, a.err
		switch {
		case a.err == nil:
			p.held, p.heard = a.reply, true
			if a.reply.NowUs > r.nowUs {
				r.nowUs, r.heardAt = a.reply.NowUs, time.Now()
			}
		case errors.Is(a.err, errResharded):
			p.current, p.heard, p.failure = false, false, nil
		case asError(a.err).Code == api.Error_UNAVAILABLE, asError(a.err).Code == api.Error_OVERLOADED:
			p.current, p.nextAt = false, time.Now().Add(changesRetry)
		default:
			return a.err
		}
		select {
		case a = <-r.answers:
		default:
			return nil
		}
	}
}

// changesPage is a page in the making. Its rows and bytes are what it still has room for.
type changesPage struct {
	changes     []*api.Change
	rows, bytes int
}

func (p *changesPage) full() bool { return p.rows <= 0 || p.bytes <= 0 }

// take adds the answers that fit, those of the parts that are furthest behind first.
func (r *feedReader) take(page *changesPage) {
	var held []*feedPart
	for _, p := range r.parts {
		if p.held != nil {
			held = append(held, p)
		}
	}
	slices.SortStableFunc(held, func(a, b *feedPart) int { return cmp.Compare(a.at.TimeUs, b.at.TimeUs) })
	for _, p := range held {
		reply, size := p.held, p.held.SizeVT()
		if len(page.changes) > 0 && len(reply.Changes) > 0 && (len(reply.Changes) > page.rows || size > page.bytes) {
			page.rows, p.current = 0, false
			continue
		}
		page.changes, page.rows, page.bytes = append(page.changes, reply.Changes...), page.rows-len(reply.Changes), page.bytes-size
		p.starting = p.at.TimeUs == 0 && reply.More
		p.at, p.held, p.current, p.throughUs = reply.To, nil, !reply.More, reply.To.TimeUs
		if p.current && !p.meeting {
			p.throughUs = reply.NowUs
		} else {
			p.nextAt = time.Time{}
		}
	}
}

func (r *feedReader) finish(page *changesPage) *api.ChangesReply {
	reply := &api.ChangesReply{Changes: page.changes, NowUs: r.nowUs}
	cursor, nowUs := changefeed.Cursor{Cluster: r.cluster, Table: r.table}, time.Now().UnixMicro()
	if r.nowUs != 0 {
		nowUs = r.nowUs + time.Since(r.heardAt).Microseconds()
	}
	for _, p := range r.parts {
		cursor.Positions = append(cursor.Positions, p.at)
		reply.InSnapshot = reply.InSnapshot || p.at.Snapshot != nil
		if !p.current || p.meeting {
			reply.More, reply.LagMs = true, max(reply.LagMs, uint64(max(nowUs-p.throughUs, 0)/1000))
		}
	}
	reply.Cursor = cursor.String()
	if !r.anyPart(func(p *feedPart) bool { return p.starting }) {
		r.noteConsumer(r.req, reply.LagMs)
	}
	return reply
}

// askAll shares some rows among the parts that may have more. With watching, the others ask too, and wait at their shards.
func (r *feedReader) askAll(rows int, watching bool) {
	table := r.View().Table(r.table)
	if table != nil {
		r.followShards(table)
	}
	behind := 0
	for _, p := range r.parts {
		if !p.current {
			behind++
		}
	}
	for rest := r.parts; len(rest) > 0; {
		run := rest[:runLength(table, rest)]
		rest = rest[len(run):]
		meetAt := int64(0)
		if watching && r.req.Backup == nil {
			meetAt = meetingTime(run)
		}
		for _, p := range run {
			ask := &api.ShardChangesRequest{From: p.at, Start: r.req.Start, Backup: r.req.Backup != nil, UntilUs: r.req.Backup.GetUntilUs()}
			sharers := behind
			switch {
			case p.asking, p.held != nil, p.current && !watching:
				continue
			case meetAt != 0 && p.at.TimeUs == meetAt && p.current:
				continue
			case meetAt != 0 && p.at.TimeUs < meetAt:
				ask.UntilUs, sharers = meetAt, len(r.parts)
			case p.current:
				ask.WaitMs, sharers = uint32(watchWait.Milliseconds()), len(r.parts)
			}
			ask.Limit, ask.MaxBytes = uint32(max(rows/sharers, 1)), uint32(changesPageBytes/sharers)
			r.ask(p, ask)
		}
	}
}

// followShards divides the parts that have come to lie on several shards, and joins those on one that have come equally far.
func (r *feedReader) followShards(table *api.Table) {
	parts := make([]*feedPart, 0, len(r.parts))
	for _, p := range r.parts {
		_, whole := schema.SpanShard(table, changefeed.Span(p.at))
		switch last := len(parts) - 1; {
		case p.asking || p.held != nil:
			parts = append(parts, p)
		case !whole:
			for _, at := range changefeed.Divide(table, p.at) {
				parts = append(parts, &feedPart{at: at, throughUs: p.throughUs})
			}
		case last >= 0 && !parts[last].asking && parts[last].held == nil && changefeed.Alike(parts[last].at, p.at) && together(table, parts[last], p):
			joined := p.at.CloneVT()
			joined.First = parts[last].at.First
			parts[last] = &feedPart{at: joined, throughUs: joined.TimeUs}
		default:
			parts = append(parts, p)
		}
	}
	r.parts = parts
}

func together(table *api.Table, first, last *feedPart) bool {
	_, whole := schema.SpanShard(table, &api.HashSpan{First: first.at.First, Last: last.at.Last})
	return whole
}

// runLength returns how many of the first parts lie on one shard.
func runLength(table *api.Table, parts []*feedPart) int {
	n := 1
	for table != nil && n < len(parts) && together(table, parts[0], parts[n]) {
		n++
	}
	return n
}

// meetingTime returns where the parts of a merged shard wait for each other, so that they can be joined, or 0. Apart, each reads all its rows.
func meetingTime(run []*feedPart) int64 {
	first, last := run[0].at.TimeUs, run[0].at.TimeUs
	for _, p := range run {
		if p.at.Snapshot != nil || p.at.TimeUs == 0 {
			return 0
		}
		first, last = min(first, p.at.TimeUs), max(last, p.at.TimeUs)
	}
	if first == last {
		return 0
	}
	return last
}

func (r *feedReader) ask(p *feedPart, ask *api.ShardChangesRequest) {
	pause := max(time.Until(p.nextAt), 0)
	p.asking, p.meeting, p.nextAt = true, ask.UntilUs != r.req.Backup.GetUntilUs(), time.Now().Add(pause+watchPace)
	r.calls.Go(func() {
		if pause > 0 {
			select {
			case <-time.After(pause):
			case <-r.life.Done():
				return
			}
		}
		reply, err := r.askShard(ask)
		select {
		case r.answers <- feedAnswer{p, reply, err}:
		case <-r.life.Done():
		}
	})
}

func (r *feedReader) askShard(ask *api.ShardChangesRequest) (*api.ShardChangesReply, error) {
	ctx, cancel := context.WithTimeout(r.life, r.config.Timeout+time.Duration(ask.WaitMs)*time.Millisecond)
	defer cancel()
	k := r.newCall()
	k.request.Changes = ask
	reply, err := k.doAtSpan(ctx, changefeed.Span(ask.From), r.source)
	return reply.GetChanges(), err
}

// doAtSpan is do for the base shard that has some hashes. It returns errResharded once they are on several.
func (k *call) doAtSpan(ctx context.Context, span *api.HashSpan, source func(*topology.View) (*api.Table, error)) (*api.NativeReply, error) {
	divided := false
	reply, err := k.do(ctx, func(view *topology.View) (target, error) {
		table, err := source(view)
		if err != nil {
			return target{}, err
		}
		to, whole := schema.SpanShard(table, span)
		if divided = !whole; divided {
			return target{}, errResharded
		}
		return target{shard: to}, nil
	})
	if err != nil && divided {
		return nil, errResharded
	}
	return reply, err
}
