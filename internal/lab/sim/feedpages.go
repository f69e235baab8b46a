package sim

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// feedPages drives the changefeed.Reader of real clients and gateways. It reads one page, as a call by HTTP does, or
// keeps its calls for several, as a watch does. The next one then goes on from the text of the cursor alone.
type feedPages struct {
	*feedReader
	reader *changefeed.Reader
	// last says that it began after the final write, and over that it has ended, so that late answers are dropped.
	last, over, watches bool
	wakeAt              time.Time
}

func (r *feedReader) readPages(start api.ChangesRequest_Start) {
	req := &api.ChangesRequest{Table: r.Table, Cursor: r.cursor, Start: start, Limit: oneOf[uint32](r.schedule, 1, 5,
		100)}
	if r.draining {
		req.Limit = 0
	}
	p := &feedPages{feedReader: r, reader: must(changefeed.NewReader(req)), last: r.draining}
	if err := p.reader.Bind(r.view); err != nil {
		p.lose(err)
		return
	}
	linger := time.Duration(0)
	if p.watches = !p.last && r.chance(50); !p.watches {
		linger = 100 * time.Millisecond
	}
	p.reader.BeginPage(p.clock(), linger, oneOf(r.schedule, 0, 300*time.Millisecond))
	p.step()
}

func (p *feedPages) clock() time.Time { return time.Unix(0, 0).Add(p.now) }

func (p *feedPages) step() {
	if p.over {
		return
	}
	now := p.clock()
	if page := p.reader.Page(now); page != nil && !p.takePage(page) {
		return
	}
	for _, c := range p.reader.Calls(p.view, now) {
		p.after(c.Pause, func() { p.send(c) })
	}
	if at, due := p.reader.WakeAt(now); due && !at.Equal(p.wakeAt) {
		p.wakeAt = at
		p.after(at.Sub(now), p.step)
	}
}

// takePage reports whether the same reader goes on to the next.
func (p *feedPages) takePage(page *api.ChangesReply) bool {
	p.Add(page.Changes, p.now)
	p.cursor = page.Cursor
	p.stats.Feeds.Pages++
	switch {
	case p.last && !page.More:
		p.open--
	case p.watches && !p.draining && p.chance(90):
		p.reader.BeginPage(p.clock(), 0, changefeed.WatchWait)
		return true
	default:
		p.after(p.drawRest(), func() { p.readPages(api.ChangesRequest_OLDEST) })
	}
	p.over = true
	return false
}

func (p *feedPages) send(c *changefeed.Call) {
	if p.over {
		return
	}
	table, err := p.reader.Source(p.view)
	if err != nil {
		p.lose(err)
		return
	}
	shard, whole := schema.SpanShard(table, changefeed.Span(c.Request.From))
	if !whole || c.Shard != 0 && shard != c.Shard {
		p.reader.Withdraw(c)
		p.step()
		return
	}
	ask := c.Request.CloneVT()
	ask.WaitMs /= 10  // The simulation's calls have short timeouts.
	if p.chance(20) { // Its records are small, so this stands in for a change that is larger than its share.
		ask.MaxBytes = oneOf[uint32](p.schedule, 1, 200)
	}
	p.call(shard, &wire.Request{Op: &wire.Request_Changes{Changes: ask}},
		func(_ history.Call, reply *wire.Reply, err error) {
			switch {
			case p.over:
			case err == nil:
				if ask.From.TimeUs == 0 {
					p.noteStart(table, reply.GetChanges())
				}
				p.reader.Answer(c, reply.GetChanges(), p.clock())
			case asRefusal(err).GetCode() == api.Error_CURSOR_EXPIRED:
				p.lose(err)
			default:
				p.reader.Fail(c, api.Errorf(api.Error_UNAVAILABLE, "%v", err), p.clock())
			}
			p.step()
		})
}

func (p *feedPages) lose(err error) {
	p.expire(p.view.TableNamed(p.Table), err)
	p.over = true
	p.open--
}
