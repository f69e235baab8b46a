package index

import (
	"math"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// gathering is a spread value's page in the making, at its first bucket.
//
// Rows fall into buckets by hash, so each of the others is first asked for little
// more than its share. One that may have more to give is asked again, for a whole
// page. That answer replaces its first, so each part is still one reading, and
// keeps the promises by itself.
type gathering struct {
	*leader
	req   *shard.Request
	query *api.QueryRequest
	plan  plan
	done  func(page)
	parts []page // by bucket
	whole []bool // the part was asked for a whole page
	left  int
	size  int // of all the parts that have come
}

// gather reads every bucket of a value.
func (l *leader) gather(req *shard.Request, q *api.QueryRequest, p plan, done func(page)) {
	width := l.width(p.Value)
	if width == 1 {
		l.readPage(req, p, done)
		return
	}
	if len(p.positions) > 0 {
		req.Late = l.notCurrent
	}
	g := &gathering{leader: l, req: req, query: q, plan: p, done: done, parts: make([]page, width), whole: make([]bool, width), left: width}
	short := q.CloneVT()
	short.Limit = uint32(min(likelyShare(p.Limit, width), l.options.MaxShare))
	for bucket := 1; bucket < width; bucket++ {
		g.whole[bucket] = int(short.Limit) == p.Limit
		g.ask(bucket, short)
	}
	// The first bucket has all the rows from before the spread.
	g.whole[0] = true
	l.readPage(req, p, func(part page) { g.arrived(0, part) })
}

// likelyShare is what a bucket has of a page, with over four standard deviations to spare.
func likelyShare(limit, width int) int {
	mean := float64(limit) / float64(width)
	return min(int(mean+4*math.Sqrt(mean))+3, limit)
}

func (g *gathering) ask(bucket int, q *api.QueryRequest) {
	to := schema.BucketShard(g.index.Ranges, g.plan.Value, bucket)
	// Its deadline falls just after ours, so that Late decides what is said.
	g.term.Call(to, &wire.Request{Account: g.req.Account, Op: &wire.Request_Bucket{Bucket: q}}, g.req.Deadline-g.term.Now()+refetchPause, func(reply *wire.Reply) {
		if reply.Error != nil {
			g.req.Fail(reply.Error)
		} else {
			g.arrived(bucket, pageOf(reply.GetBucket()))
		}
	})
}

func (g *gathering) arrived(bucket int, part page) {
	g.size += sizeOf(part.rows)
	if !g.req.Reserve(g.term.Rand(), g.size) {
		return
	}
	g.parts[bucket] = part
	if g.left--; g.left > 0 {
		return
	}
	p := g.plan.Plan
	var all page
	for _, part := range g.parts {
		all.rows, all.lag = append(all.rows, part.rows...), max(all.lag, part.lag)
	}
	all.rows = arrange(p, all.rows)

	// Rows are known only up to the first end of a part that has more.
	var horizon []byte
	for bucket, part := range g.parts {
		if !part.more {
			continue
		}
		last := part.rows[len(part.rows)-1].key
		if horizon == nil || order(p, last, horizon) < 0 {
			horizon = last
		}
		if !g.whole[bucket] && (len(all.rows) < p.Limit || order(p, last, all.rows[p.Limit-1].key) < 0) {
			g.whole[bucket] = true
			g.left++
			g.ask(bucket, g.query)
		}
	}
	if g.left == 0 {
		all.cut(p, horizon)
		g.done(all)
	}
}
