package sim

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// hammer sends bursts of calls for one record, without waiting for answers, so that its writes follow each other
// through the log (base/pipeline.go). The ordinary clients seldom have more than two at one key.
func (l *workload) hammer() {
	if l.stopped {
		return
	}
	table := oneOf(l.schedule, users, orders, orders)
	key := l.key(table)
	for range between(l.schedule, 3, 6) {
		l.running++
		l.after(l.upTo(4*l.networkDelay), func() {
			c := l.newClient("hot")
			c.write(l.hotWrite(table, key), func(*api.WriteReply) { l.lookAfterHotWrite(c, table, key) })
		})
	}
	l.after(between(l.schedule, 50*time.Millisecond, 600*time.Millisecond), l.hammer)
}

// hotWrite mostly changes one field. That may concern no index, one index shard or several, and may need a claim.
func (l *workload) hotWrite(table string, key fields) *api.WriteRequest {
	whole, changed := l.anyOrder(), oneOf(l.schedule, "nothing", "nothing", "amount", "status", "created", "customer")
	if table == users {
		whole = fields{"email": l.anyValue(l.byEmail), "handle": l.anyValue(l.byHandle)}
		changed = oneOf(l.schedule, "nothing", "nothing", "email", "handle")
	}
	switch n := l.rand.IntN(100); {
	case n < 25:
		put := l.newWrite(api.WriteRequest_PUT, table, key, whole)
		put.IfAbsent = l.chance(50)
		return put
	case n < 35:
		return l.newWrite(api.WriteRequest_DELETE, table, key, nil)
	}
	return l.newWrite(api.WriteRequest_UPDATE, table, key, whole.Pick(changed))
}

// lookAfterHotWrite gives a stale read the chance to contradict the answer that has just come.
func (l *workload) lookAfterHotWrite(c *client, table string, key fields) {
	x := oneOf(l.schedule, l.indexes...)
	if x.Table != table {
		c.get(&api.GetRequest{Table: table, Key: key.Encode()}, func(*api.GetReply) { l.running-- })
		return
	}
	c.query(l.search(x, fields{x.Partition[0]: l.anyValue(x)}), func(*api.QueryReply) { l.running-- })
}
