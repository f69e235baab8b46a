package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// In some schedules a further client scans whole indexes, in the two ways of the real one (dispatch/scan.go). That one's
// code needs goroutines, so it is chaos that tests it. What is tested here is the shards' part.

// lookBack is how far the shards of an index are asked to look back for rows that have left them.
const lookBack = 2 * time.Second

func (l *workload) scanIndexes(c *client) {
	if l.stopped {
		l.running--
		return
	}
	next := func() { l.after(l.upTo(time.Second), func() { l.scanIndexes(c) }) }
	x := oneOf(l.schedule, l.indexes...)
	table := l.view.TableNamed(x.Table)
	switch index := topology.IndexNamed(table, x.Name); {
	case len(index.GetRanges()) == 0 || version.Lacks(l.view.Format, version.ExactWalks):
		next()
	case index.State == api.Index_READY && l.chance(40):
		req := &api.ScanRequest{Table: x.Table, Index: x.Name, RowsOf: schema.NewIndex(table, index.Definition).RowsIdentity()}
		c.scanTable(req, func(call history.Call, pages []*api.ScanReply, err error) {
			c.record(history.IndexScan(call, x.Table, x.Name, pages, err))
			next()
		})
	default:
		c.scanIndexShards(table, index, next)
	}
}

// scanIndexShards takes one page of each shard, and keeps once a row that has moved between them. As in package lookback,
// the result is exact if every shard has looked back beyond the greatest lag.
func (c *client) scanIndexShards(table *api.Table, index *api.Index, done func()) {
	whole, order := c.stamp(), schema.NewIndex(table, index.Definition)
	left, listed := len(index.Ranges), map[string]bool{}
	var pages []*api.ScanReply
	var failure error
	for _, r := range index.Ranges {
		req := &api.ScanRequest{Table: table.Name, Index: index.Name, Limit: schema.MaxLimit, LookBackMs: uint32(lookBack.Milliseconds())}
		c.call(r.Shard, &wire.Request{Op: &wire.Request_Scan{Scan: req}}, func(_ history.Call, reply *wire.Reply, err error) {
			if page := reply.GetScan(); err != nil {
				failure = err
			} else {
				pages = append(pages, withoutListed(page, order, listed))
			}
			if left--; left > 0 {
				return
			}
			whole.Done = c.now
			covered := lookBack - (whole.Done - whole.Sent)
			for _, page := range pages {
				covered = min(covered, lookBack-(whole.Done-whole.Sent)-time.Duration(page.ForgottenMs)*time.Millisecond)
			}
			op := history.IndexScan(whole, table.Name, index.Name, pages, failure)
			stopped := slices.ContainsFunc(pages, func(page *api.ScanReply) bool { return len(page.Cursor) > 0 })
			if stopped || op.LagMs != nil && len(pages) > 1 && time.Duration(*op.LagMs)*time.Millisecond >= covered {
				op.LagMs = nil
			}
			if op.LagMs != nil {
				c.stats.IndexScans++
			}
			c.record(op)
			done()
		})
	}
}

// withoutListed leaves out the rows that other shards' pages had. A row that is twice in this one stays, for the checker to find.
func withoutListed(page *api.ScanReply, order *schema.Index, listed map[string]bool) *api.ScanReply {
	rest := page.CloneVT()
	rest.Records, rest.Versions = nil, nil
	for i, key := range page.Keys {
		if !listed[string(order.ScanRowID(key))] {
			rest.Records = append(rest.Records, page.Records[i])
			if len(page.Versions) > 0 {
				rest.Versions = append(rest.Versions, page.Versions[i])
			}
		}
	}
	for _, key := range page.Keys {
		listed[string(order.ScanRowID(key))] = true
	}
	return rest
}
