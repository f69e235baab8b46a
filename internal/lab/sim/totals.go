package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// In some schedules the indexes keep totals, and further clients ask for those, and for consistent pages.

// keepTotals must come before the indexes are created. That of customers keeps no sum, so its sums are of its records.
func (l *workload) keepTotals() {
	l.counting = true
	l.open.definition.Totals, l.byCustomer.definition.Totals = &api.Totals{Sum: []string{"amount"}}, &api.Totals{}
}

// totalOf makes a total of a query, most often of its whole value.
func (l *workload) totalOf(req *api.QueryRequest, sum ...string) *api.QueryRequest {
	req = req.CloneVT()
	if req.Count, req.Total, req.Limit = true, true, 0; l.chance(70) {
		req.Lower, req.Upper, req.Filter, req.Full = nil, nil, nil, false
	}
	if l.chance(70) {
		req.Sum = sum
	}
	req.Consistent = l.chance(25)
	return req
}

func (l *workload) startCounting() {
	l.running += 2
	l.count(l.newClient("counter"))
	l.reopen(l.newClient("reopener"))
}

func (l *workload) count(c *client) {
	if l.stopped {
		l.running--
		return
	}
	x := l.open
	if l.chance(25) && slices.Contains(l.indexes, l.byCustomer) {
		x = l.byCustomer
	}
	c.query(l.totalOf(l.search(x, x.value(oneOf(l.schedule, 0, l.rand.IntN(x.values)))), "amount"), func(*api.QueryReply) {
		l.after(l.upTo(100*time.Millisecond), func() { l.count(c) })
	})
}

// reopen closes an order of the merchant that is spread, asks for a total with or without its token, and opens it again meanwhile.
// A consistent page must then have it.
func (l *workload) reopen(c *client) {
	if l.stopped {
		l.running--
		return
	}
	key, match := l.key(orders), l.open.value(0)
	c.write(l.newWrite(api.WriteRequest_UPDATE, orders, key, fields{"status": "closed"}), func(reply *api.WriteReply) {
		req := l.totalOf(l.search(l.open, match), "amount")
		if reply != nil && l.chance(30) {
			req.Tokens = append(req.Tokens, reply.Token)
		}
		l.running++
		c.query(req, func(*api.QueryReply) { l.running-- })
		c.write(l.newWrite(api.WriteRequest_UPDATE, orders, key, fields{"status": "open", "merchant": match["merchant"]}), func(*api.WriteReply) {
			page := l.search(l.open, match)
			page.Consistent = true
			c.query(page, func(*api.QueryReply) { l.after(l.upTo(200*time.Millisecond), func() { l.reopen(c) }) })
		})
	})
}

// auditTotals reads those of the index of open orders. Nothing changes any more, so the checker knows each exactly.
func (l *workload) auditTotals(c *client) {
	for n := range l.open.values {
		l.running++
		req := &api.QueryRequest{Table: orders, Index: l.open.Name, Match: l.open.value(n).Encode(), Count: true, Total: true, Sum: []string{"amount"}}
		c.query(req, func(*api.QueryReply) { l.running-- })
	}
}

// randomSums are paths at which a random table's records may have numbers of any size, or other values.
var randomSums = []string{"a", "p.count", "p.x", "stamp"}

// count may send the total of a query of a random table, beside that query.
func (t *randomTable) count(c *client, def *api.IndexDefinition, req *api.QueryRequest) {
	if l := t.load; l.counting && !def.Unique && !def.Local && l.chance(50) {
		l.running++
		c.query(l.totalOf(req, randomSums[l.rand.IntN(len(randomSums)):]...), func(*api.QueryReply) { l.running-- })
	}
}
