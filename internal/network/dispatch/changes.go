package dispatch

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
)

const (
	maxChangesWait = time.Minute
	// maxFeedCallTimeout is long enough for a page at 300 kbit/s.
	maxFeedCallTimeout = time.Minute
	// feedCallBytes is about what a call to one shard takes while it waits, most of it for its goroutine's stack.
	feedCallBytes = 8 << 10
	// A reader holds more than this only with one large transaction, which no limit on memory may keep out of its page.
	maxFeedCharge = 8 << 20
)

// feedReader drives a changefeed.Reader, with a goroutine for each of its calls. A watch keeps those from one page to
// the next, and a single page gives them up.
type feedReader struct {
	*Dispatcher
	reader *changefeed.Reader
	req    *api.ChangesRequest

	life    context.Context
	calls   sync.WaitGroup
	answers chan feedAnswer
	// open counts the calls under way. charged is what a gateway's caller is paying for.
	open, charged int
	// longerTimeout is set once a call has been slow. On a slow link a page's answers would otherwise all come too
	// late, and be asked for again behind themselves.
	longerTimeout atomic.Int64
}

type feedAnswer struct {
	call  *changefeed.Call
	reply *api.ShardChangesReply
	err   error
	// cameAt may be long before the answer is taken, while a watch's caller deals with a page.
	cameAt time.Time
}

// Changes reads one page of a table's change feed. It is empty and has no more only if every shard has said so.
func (d *Dispatcher) Changes(ctx context.Context, req *api.ChangesRequest) (*api.ChangesReply, error) {
	now, wait := time.Now(), min(time.Duration(req.WaitMs)*time.Millisecond, maxChangesWait)
	timeout := d.Deadline(ctx, now.Add(wait)).Sub(now)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	began := d.View()
	r, end, err := d.newFeedReader(ctx, req)
	if err != nil {
		return nil, err
	}
	defer end()
	r.reader.BeginPage(now, min(timeout/4, maxSearch), min(wait, timeout-min(timeout/5, maxMargin)))
	page, err := r.page()
	if req.Cursor == "" && d.outdated(err, began, req.Table, "") {
		return d.Changes(ctx, req)
	}
	return page, err
}

// Watch yields pages as changes commit, and waits through outages. The first page comes at once, and an empty one every
// few seconds.
func (d *Dispatcher) Watch(ctx context.Context, req *api.ChangesRequest) iter.Seq2[*api.ChangesReply, error] {
	return func(yield func(*api.ChangesReply, error) bool) {
		began, placed := d.View(), req.Cursor != ""
		r, end, err := d.newFeedReader(ctx, req)
		if err != nil {
			yield(nil, err)
			return
		}
		defer end()
		r.reader.BeginPage(time.Now(), 0, 0)
		for {
			page, err := r.page()
			if !placed && d.outdated(err, began, req.Table, "") {
				d.Watch(ctx, req)(yield)
				return
			}
			if placed = true; err == nil { // The shards work on the next page while the caller deals with this one.
				r.reader.BeginPage(time.Now(), 0, changefeed.WatchWait)
				if err = r.makeCalls(time.Now()); !yield(page, nil) {
					return
				}
				r.reader.BeginPage(time.Now(), 0, changefeed.WatchWait) // The caller's time is no part of the wait.
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

func (d *Dispatcher) newFeedReader(ctx context.Context, req *api.ChangesRequest) (_ *feedReader, end func(), _ error) {
	reader, err := changefeed.NewReader(req)
	if err != nil {
		return nil, nil, err
	}
	if err := d.resolve(ctx, d.Deadline(ctx, time.Now()), reader.Bind); err != nil {
		return nil, nil, WithCause(ctx, err)
	}
	life, cancel := context.WithCancel(ctx)
	r := &feedReader{Dispatcher: d, reader: reader, req: req, life: life, answers: make(chan feedAnswer)}
	return r, func() {
		cancel()
		r.calls.Wait()
		_ = r.charge(0) // The page is charged as a reply.
	}, nil
}

func (r *feedReader) page() (*api.ChangesReply, error) {
	for {
		select {
		case answer := <-r.answers: // It has come while the caller was away.
			if err := r.note(answer); err != nil {
				return nil, err
			}
		default:
		}
		now := time.Now()
		if page := r.reader.Page(now); page != nil {
			if r.reader.KnowsLag() {
				r.noteConsumer(r.life, r.req, page.LagMs)
			}
			return page, nil
		}
		if err := r.makeCalls(now); err != nil {
			return nil, err
		}
		var wake <-chan time.Time
		if at, due := r.reader.WakeAt(now); due {
			wake = time.After(at.Sub(now))
		}
		select {
		case answer := <-r.answers:
			if err := r.note(answer); err != nil {
				return nil, err
			}
		case <-wake:
		case <-r.crew.Life.Done():
			return nil, Closed()
		case <-r.life.Done():
			return nil, WithCause(r.life, r.reader.TimedOut())
		}
	}
}

// charge has a gateway's caller pay for so many bytes in all, which may be less than before.
func (r *feedReader) charge(bytes int) error {
	if r.config.Hold == nil || bytes == r.charged {
		return nil
	}
	err := r.config.Hold(r.life, bytes-r.charged)
	if err == nil {
		r.charged = bytes
	}
	return err
}

// note takes an answer, and the others that are there. It returns the first error that no retry can mend.
func (r *feedReader) note(a feedAnswer) error {
	for now := time.Now(); ; {
		switch r.open--; {
		case a.err == nil:
			r.reader.Answer(a.call, a.reply, a.cameAt)
		case errors.Is(a.err, errResharded):
			r.reader.Withdraw(a.call)
		case !r.reader.Fail(a.call, asError(a.err), now):
			return a.err
		case r.clusterIsReplaced():
			return api.Errorf(api.Error_CURSOR_EXPIRED, "another cluster has taken the place of this feed's; connect anew, and begin again with a snapshot")
		}
		select {
		case a = <-r.answers:
		default:
			return nil
		}
	}
}

// clusterIsReplaced is asked after a failure. A watch would otherwise wait for good, as it does through an outage.
func (r *feedReader) clusterIsReplaced() bool {
	if r.config.Replaced == nil {
		return false
	}
	r.refreshSoon()
	return r.config.Replaced()
}

// makeCalls starts none unless the caller has room for them all. The reader cannot go on after an error.
func (r *feedReader) makeCalls(now time.Time) error {
	calls := r.reader.Calls(r.View(), now)
	if err := r.charge(min(r.reader.HeldBytes(), maxFeedCharge) + (r.open+len(calls))*feedCallBytes); err != nil {
		return err
	}
	for _, c := range calls {
		r.open++
		r.calls.Go(func() {
			if c.Pause > 0 {
				select {
				case <-time.After(c.Pause):
				case <-r.life.Done():
					return
				}
			}
			reply, err := r.askShard(c)
			select {
			case r.answers <- feedAnswer{c, reply, err, time.Now()}:
			case <-r.life.Done():
			}
		})
	}
	return nil
}

func (r *feedReader) askShard(c *changefeed.Call) (_ *api.ShardChangesReply, err error) {
	defer contain.Panic(contain.As(&err))
	ask := c.Request
	began, timeout := time.Now(), max(r.config.Timeout, time.Duration(r.longerTimeout.Load()))
	ctx, cancel := context.WithTimeout(r.life, timeout+time.Duration(ask.WaitMs)*time.Millisecond)
	defer cancel()
	k := r.newCall()
	k.request.Changes = ask
	reply, err := k.doAtSpanOn(ctx, changefeed.Span(ask.From), c.Shard, r.reader.Source)
	if took := time.Since(began) - time.Duration(ask.WaitMs)*time.Millisecond; took > timeout/2 {
		r.longerTimeout.Store(int64(min(4*took, maxFeedCallTimeout)))
	}
	return reply.GetChanges(), err
}

// doAtSpan is do for the base shard that has some hashes. It returns errResharded once they are on several.
func (k *call) doAtSpan(ctx context.Context, span *api.HashSpan,
	source func(*topology.View) (*api.Table, error)) (*api.NativeReply, error) {
	return k.doAtSpanOn(ctx, span, 0, source)
}

// doAtSpanOn also returns errResharded if the hashes are not on some shard, unless that is 0.
func (k *call) doAtSpanOn(ctx context.Context, span *api.HashSpan, shard api.ShardID,
	source func(*topology.View) (*api.Table, error)) (*api.NativeReply, error) {
	divided := false
	reply, err := k.do(ctx, func(view *topology.View) (target, error) {
		table, err := source(view)
		if err != nil {
			return target{}, err
		}
		to, whole := schema.SpanShard(table, span)
		if divided = !whole || shard != 0 && to != shard; divided {
			return target{}, errResharded
		}
		return target{shard: to}, nil
	})
	if err != nil && divided {
		return nil, errResharded
	}
	return reply, err
}
