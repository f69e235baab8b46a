package scenarios

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// countedInACrowd asks for a total every 5 ms for 2.5 s. It returns how many are made of those that
// come in the last half second, when the queues stand.
func (x build) countedInACrowd(merchant int, rows uint64) (counted int) {
	var totals []*call
	for range 500 {
		totals = append(totals, x.query(&api.QueryRequest{Count: true, Total: true, Match: doc(`"merchant":%d`, merchant)}))
		x.Run(5 * time.Millisecond)
	}
	for _, c := range totals[400:] {
		if c.code() == ok {
			c.totals(rows, "")
			counted++
		} else {
			c.gets(api.Error_OVERLOADED)
		}
	}
	x.Run(timeout)
	return counted
}

// The shards differ a little in pace. A value that is as large as one of the buckets, and not spread, shows what a shard can do.
// The stage cancels no calls. So the totals are short: a cluster's cancels, which take a tick or two, would come too late for them.
func TestTheBucketsOfASpreadValueTakeTheSameTotalsOfACrowd(t *testing.T) {
	const rows = 1500 // of a bucket, which are two stretches
	s := begin(t)
	orders := s.ready(fourShards())
	orders.spread(4).succeeds()
	s.Run(time.Second)
	s.openAllWorth(4*rows, "2")
	for i := range rows {
		s.put(fmt.Sprint("other", i), `"merchant":2,"open":true,"at":1`).succeeds()
	}
	s.Run(time.Second)
	for i := range orders.Ranges {
		orders.bucket(doc(`"merchant":2`), i).Busy = time.Duration(20-2*i) * time.Millisecond
	}
	const capacity, enough = 25, 20 // of the slowest shard, in half a second
	counted := orders.countedInACrowd(2, rows)
	s.expect(counted >= enough, "of a value that is not spread, %d totals are made", counted)
	var collapse error
	if counted = orders.countedInACrowd(1, 4*rows); counted < enough {
		collapse = fmt.Errorf("%d are made, of a capacity of %d", counted, capacity)
	}
	xfail.Known(t, "the buckets of a spread value refuse different totals", collapse)
}

// transactBehindQueues writes a record on each of so many shards, while each step waits for some time at its shard.
func (s *scenario) transactBehindQueues(number uint64, shards int, wait time.Duration) *call {
	parts, homes := []*api.WriteRequest{addOne("ann")}, []api.ShardID{s.home("ann").ID}
	for i := 0; len(parts) < shards; i++ {
		if id := fmt.Sprint(number, "-", i); !slices.Contains(homes, s.home(id).ID) {
			parts, homes = append(parts, addOne(id)), append(homes, s.home(id).ID)
		}
	}
	type queued struct {
		due  time.Duration
		take func()
	}
	var queue []queued
	c := s.transact("ann", number, parts...)
	for c.reply == nil {
		held := s.Hold(sent(txnStep))
		s.Run(moment)
		for _, step := range held.Steal() {
			queue = append(queue, queued{s.Now() + wait, step.Take})
		}
		for ; len(queue) > 0 && queue[0].due <= s.Now(); queue = queue[1:] {
			queue[0].take()
		}
	}
	return c
}

// One trip through the queues would do. But the first round is given up, and the next attempt goes to one shard at a time.
func TestALargeTransactionBehindLongQueuesCommitsOrIsRefused(t *testing.T) {
	const short, long = 200 * time.Millisecond, 550 * time.Millisecond
	s := begin(t, func(s *scenario) {
		last := max(s.hash("ann"), s.hash("bob"), s.hash("cat"))
		for i := range uint64(17) {
			s.moreStarts = append(s.moreStarts, last+(math.MaxUint64-last)/18*(i+1))
		}
	})
	s.transactBehindQueues(1, 20, short).succeeds()
	s.transactBehindQueues(2, 3, long).succeeds()
	began := s.Now()
	var late error
	if large := s.transactBehindQueues(3, 20, long); large.code() != ok && large.code() != api.Error_OVERLOADED {
		large.gets(api.Error_UNAVAILABLE)
		late = fmt.Errorf("after %v: %w", s.Now()-began, large.reply.Error)
	}
	xfail.Known(t, "a large transaction times out behind long queues", late)
}
