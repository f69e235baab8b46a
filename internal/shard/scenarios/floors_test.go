package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
)

// floored begins a scenario with eight orders of one source, oldest first. The oldest has been closed, and
// that has given the source a floor below the newest two.
func floored(t *testing.T, def *api.IndexDefinition) (s *scenario, orders build, ids []string) {
	s = begin(t, func(s *scenario) { s.indexOptions.HeadRows = 2 })
	orders, ids = s.ready(def), s.neighbours("ann", 8)
	for i, id := range ids {
		s.open(id, i).succeeds()
	}
	s.Run(time.Second)
	orders.newest(1).shows(ids[7])
	s.closeOrder(ids[0]).succeeds()
	return s, orders, ids
}

func reversed(ids []string) []string {
	ids = slices.Clone(ids)
	slices.Reverse(ids)
	return ids
}

// warnings are all the ways in which an index shard hears of a close.
func warnings(s *shardtest.Step) bool { return changes(s) || sent(intent)(s) }

func TestACloseBelowAFloorWarnsNobodyAndIsNotListed(t *testing.T) {
	s, orders, ids := floored(t, openOrders())
	s.Hold(warnings)
	s.closeOrder(ids[3]).succeedsAtOnce()
	orders.newest(10).shows(reversed(slices.Concat(ids[1:3], ids[4:]))...)

	checks := s.Hold(sent(check))
	orders.newest(2).succeedsAtOnce().shows(ids[7], ids[6])
	s.expect(checks.Count() == 0, "a page of the head checks its rows")
	s.closeOrder(ids[6]).waits(tick)
}

func TestTheNextIndexLeaderIsWarnedOfEveryClose(t *testing.T) {
	s, orders, ids := floored(t, openOrders())
	orders.shard().FailOver()
	s.Run(time.Second)
	s.Hold(warnings)
	if closing := s.closeOrder(ids[3]); s.ends(closing) {
		orders.newest(10).shows(reversed(slices.Concat(ids[1:3], ids[4:]))...)
	}
}

// ends reports whether a call ends at once.
func (s *scenario) ends(c *call) bool {
	s.Run(tick)
	return c.reply != nil
}

func TestTheNextIndexLeaderGetsNoLeaseWhileACloseBelowAFloorIsUnderWay(t *testing.T) {
	s, orders, ids := floored(t, openOrders())
	commit := s.Hold(commits(s.home("ann")))
	closing := s.closeOrder(ids[3]).waits(moment)
	orders.shard().FailOver()
	s.Run(4 * tick)
	s.Hold(warnings)
	commit.Release()
	closing.succeedsAtOnce()
	orders.newest(10).shows(reversed(slices.Concat(ids[1:3], ids[4:]))...)
}

func TestFloorsAreRetractedOnceTheRowsBelowThemAreRead(t *testing.T) {
	s, orders, ids := floored(t, openOrders())
	unheard := s.Hold(warnings)
	s.closeOrder(ids[3]).succeedsAtOnce()
	open := reversed(slices.Concat(ids[1:3], ids[4:]))
	for range 5 {
		orders.newest(10).shows(open...)
		s.Run(tick)
	}
	unheard.Release()
	s.Run(1500 * time.Millisecond)

	s.Hold(sent(check))
	orders.newest(10).succeedsAtOnce().shows(open...)
	s.closeOrder(ids[1]).succeeds()
	s.Hold(warnings)
	s.closeOrder(ids[2]).waits(tick)
}

func TestAnIndexThatKeepsTotalsGivesNoFloors(t *testing.T) {
	def := openOrders()
	def.Totals = &api.Totals{}
	s, _, ids := floored(t, def)
	s.Hold(warnings)
	s.closeOrder(ids[3]).waits(tick)
}

// The order's old entry is below a floor in the first bucket, which has yet to hear of the close. Its new one is in another.
func TestASpreadValuesTotalCountsAnOrderOnceThatHasLeftFromBelowAFloorAndReturned(t *testing.T) {
	s, orders, ids := floored(t, fourShards())
	orders.spread(4).succeeds()
	s.Run(time.Second)
	s.Hold(of(orders.bucket(doc(`"merchant":1`), 0), sent(push)))
	for i, id := range ids[1:5] {
		s.closeOrder(id).succeedsAtOnce()
		s.open(id, 1+i).succeedsAtOnce()
	}
	s.Run(moment)
	count := orders.query(&api.QueryRequest{Total: true, Count: true}).succeeds().reply.GetQuery().Count
	s.expect(count == 6 || count == 7, "%d of 7 orders are counted", count) // One has returned to the first bucket, which is behind.
}
