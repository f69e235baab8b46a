package scenarios

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestAPageIsCheckedDuringItsBarrierAndWaitsForBoth(t *testing.T) {
	def := openOrders()
	def.CheckOnRead = true
	s, orders := twoOrders(t, def)
	for _, first := range []int{0, 1} {
		barrier, checks := s.Hold(barriers(orders.shard())), s.Hold(answered(check))
		page := orders.list().waits(moment)
		s.expect(barrier.Count() == 1 && checks.Count() == 2, "the one waits for the other")
		releases := []func(){barrier.Release, checks.Release}
		releases[first]()
		page.waits(moment)
		releases[1-first]()
		page.succeedsAtOnce().shows("ann", "bob")
	}
}

// The old leader's lease is good, and only its successor has the mark.
func TestAPageThatADeposedLeaderHasReadIsNeverAnswered(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	s.Hold(changes)
	old := orders.shard().Depose()
	s.closeOrder("ann").succeedsWithoutItsPush()
	orders.queryAt(old, &api.QueryRequest{}).gets(api.Error_UNAVAILABLE)
}

func TestAPageDoesNotLeanOnABarrierThatBeganBeforeIt(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	s.Hold(changes)
	slow := s.Hold(barriers(orders.shard()))
	before := orders.list()
	slow.Await()
	round := slow.Steal()
	old := orders.shard().Depose()
	s.closeOrder("ann").succeedsWithoutItsPush()
	after := orders.queryAt(old, &api.QueryRequest{})

	takeAll(round)
	before.shows("ann", "bob") // Both were open when it was asked for.
	after.gets(api.Error_UNAVAILABLE)
}

func TestAHeldPageIsNotChangedByWhatHappensMeanwhile(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	orders.list().shows("ann", "bob") // The value is now kept in memory.
	slow := s.Hold(barriers(orders.shard()))
	page := orders.list()
	round := slow.Steal() // Only the page's: a mark needs a round of its own.
	s.closeOrder("ann").succeedsAtOnce()
	s.openMany(20)
	page.waits(0)
	takeAll(round)
	page.shows("ann", "bob")
}

func TestEveryBucketOfASpreadValuePassesABarrier(t *testing.T) {
	def := openOrders()
	def.Shards = 2
	s, orders := twoOrders(t, def)
	orders.spread(2).succeeds()
	slow := s.Hold(barriers(orders.bucket(doc(`"merchant":1`), 1)))
	page := orders.list().waits(tick)
	slow.Release()
	page.succeedsAtOnce().shows("ann", "bob")
}
