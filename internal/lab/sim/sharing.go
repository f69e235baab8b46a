package sim

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// askTogether has several clients write an order each, and then ask one shard for the same page, each with its own token.
// Only so many at once make a relay, or a value's own shard, share a page that must reflect them all.
func (l *workload) askTogether(c *client) {
	index := topology.IndexNamed(l.view.TableNamed(orders), l.open.Name)
	if l.stopped || len(index.GetRanges()) == 0 {
		l.running--
		return
	}
	const size = 4
	match, left := l.open.value(0), size
	var tokens []string
	ask := func() {
		value := must(schema.NewIndex(l.view.TableNamed(orders), index.Definition).Value(match.Encode()))
		shard := schema.BucketShard(index.Ranges, value, l.rand.IntN(len(index.Ranges)))
		for _, token := range tokens {
			l.running++
			req := &api.QueryRequest{Table: orders, Index: l.open.Name, Match: match.Encode(), Limit: 50, Tokens: []string{token}}
			c.askQuery(shard, req, func(*api.QueryReply) { l.running-- })
		}
		l.after(l.upTo(2*time.Second), func() { l.askTogether(c) })
	}
	for range size {
		order := l.anyOrder()
		order["merchant"], order["status"] = match["merchant"], "open"
		c.write(l.newWrite(api.WriteRequest_PUT, orders, l.key(orders), order), func(reply *api.WriteReply) {
			if reply != nil {
				tokens = append(tokens, reply.Token)
			}
			if left--; left == 0 {
				ask()
			}
		})
	}
}
