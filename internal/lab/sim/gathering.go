package sim

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// A source gathers its changes only for an index shard that gets one in every tick, and whose queries bring no tokens
// (base/push.go). The ordinary clients never make such a load.

const (
	// So many orders are changed in turn, so that a change which the index has lost is seldom covered by a later one.
	firstBusyOrder, busyOrders = 1000, 60
	// warmUp lets a source see the load, and its subscription be renewed.
	warmUp = 1500 * time.Millisecond
)

// reshardWhileGathering splits and merges shards that gather their changes. The writes stop at the first seal,
// and the index must then have the last change of every order.
func (l *workload) reshardWhileGathering() {
	for range 2 {
		l.stopped = false
		l.resharding.onStage = func(reached stage, _ *api.ReshardStep, _ api.ShardID, _ *machine) {
			l.stopped = l.stopped || reached == sealed
		}
		l.resharding.holdingCutovers = true
		l.askToReshard(orders)
		l.reprice(0)
		l.sleep(warmUp)
		l.resharding.holdingCutovers = false
		l.wait(2*warmUp, func() bool { return l.stopped }) // Children with tiny pulls may not catch up under this load.
		l.stopped = true
		l.await("the writes to end", func() bool { return l.running == 0 })
		l.rest()
		l.verifyIndexes()
	}
}

// reprice keeps changing the amounts of one merchant's open orders. That removes no entry, so nothing waits for it.
func (l *workload) reprice(count int64) {
	if l.stopped {
		return
	}
	match, c := l.open.value(0), l.newClient("busy")
	order := fields{"merchant": match["merchant"], "created": int64(0), "status": "open", "amount": count}
	put := l.newWrite(api.WriteRequest_PUT, orders, fields{"id": firstBusyOrder + count%busyOrders}, order)
	put.IfAbsent = false
	l.running++
	c.write(put, func(*api.WriteReply) {
		if count%busyOrders != 0 {
			l.running--
			return
		}
		// An index shard that nobody asks would rest.
		page := &api.QueryRequest{Table: orders, Index: l.open.Name, Match: match.Encode(), Limit: 2}
		c.query(page, func(*api.QueryReply) { l.running-- })
	})
	sources := time.Duration(len(l.view.TableNamed(orders).Ranges))
	l.after(shard.TickInterval/(3*sources), func() { l.reprice(count + 1) })
}
