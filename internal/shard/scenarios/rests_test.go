package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// quiet reports whether no shard sends anything for some time.
func (s *scenario) quiet(d time.Duration) bool {
	quiet := true
	watch := s.Hold(func(step *shardtest.Step) bool {
		quiet = quiet && step.Kind != shardtest.Send
		return false
	})
	s.Run(d)
	watch.Release()
	return quiet
}

// resting begins a scenario whose index has not been used for a while.
func resting(t *testing.T, def *api.IndexDefinition) (*scenario, build) {
	s, orders := twoOrders(t, def)
	s.Run(15 * time.Second)
	s.expect(s.quiet(10*time.Second), "an unused index still refreshes")
	return s, orders
}

func TestThePageThatWakesAnIndexIsFreshAndChecksNothing(t *testing.T) {
	s, orders := resting(t, openOrders())
	reported := func() uint32 { return orders.shard().Report().Index.GetLagMs() }
	checks := s.Hold(sent(check))
	before, page := reported(), orders.list()
	s.expect(before < 2000 && reported() < 2000, "the rest was reported as a lag of %d ms", reported())
	lag := page.succeedsAtOnce().shows("ann", "bob").lag()
	s.expect(lag < tick && checks.Count() == 0, "the lag is %v, and %d rows were checked", lag, checks.Count())

	s.Run(15 * time.Second)
	s.expect(!s.quiet(time.Second), "an index that is read now and then rests as soon as before")
	s.Run(30 * time.Second)
	s.expect(s.quiet(time.Second), "the index does not rest again")
}

func TestThePageThatWakesAnIndexWaitsForSourcesThatAreSlowButHealthy(t *testing.T) {
	s, orders := resting(t, openOrders())
	answers := s.Hold(answered(fetch))
	page := orders.list().waits(700 * time.Millisecond)
	answers.Release()
	lag := page.succeeds().shows("ann", "bob").lag()
	s.expect(lag < 2*time.Second, "the page shows the rest as a lag of %v", lag)
}

func TestARestingIndexTrustsNoRow(t *testing.T) {
	s, orders := resting(t, openOrders())
	s.Hold(of(orders.shard(), sent(func(r *wire.Request) bool { return !check(r) })))
	s.closeOrder("ann").succeedsAtOnce()
	s.expect(orders.list().shows("bob").lag() >= 10*time.Second, "a page left the rest out of its lag")
}

func TestAWriteWakesEveryShardOfAnIndexSoThatTheLogIsTrimmed(t *testing.T) {
	s, orders := resting(t, fourShards())
	s.home("cat").FailOver() // Its next leader has no subscribers.
	s.open("cat", 3).succeedsAtOnce()
	s.Run(3 * tick)
	s.expect(orders.entries()[0] == 3, "the change has not reached the index")
	s.Run(time.Minute)
	s.expect(s.home("cat").Report().Base.LogBytes == 0, "a resting shard holds the change log back")
	s.expect(s.quiet(time.Second), "the index does not rest again")
}

func TestARestingIndexTellsOfItsFullDisk(t *testing.T) {
	s, orders := resting(t, openOrders())
	orders.shard().Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(2 * tick)
	s.expect(s.open("cat", 3).code() != ok, "the write was taken")
}

func TestAnIndexShardFindsABusySourcesNewLeaderBeforeItsNextRefresh(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	s.home("cat").FailOver()
	s.open("cat", 3).succeeds()
	s.Run(tick)
	orders.list().shows("ann", "bob", "cat")
}

func TestANewIndexLeaderThatIsRefusedALeaseGetsItBeforeItsNextRefresh(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	other := s.neighbours("ann", 1)[0]
	s.open(other, 3).succeeds()
	s.Run(tick)
	orders.shard().Crash()
	closing := s.closeOrder("ann").waits(time.Second) // Its marks fail, so its shard stops granting.
	orders.shard().Elect()
	closing.succeeds()
	s.Run(2 * tick)
	s.expect(orders.checks("bob", other) == 0, "the lease has not come")
}

func TestANewIndexLeaderChecksNoRowsWhileItsSourcesKeepAnswering(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	answers, checks := s.Hold(answered(fetch)), s.Hold(sent(check))
	orders.shard().FailOver()
	page := orders.list().waits(moment)
	for _, answer := range answers.Steal() {
		s.Run(15 * time.Millisecond)
		s.expect(checks.Count() == 0, "the page did not wait for the next source")
		answer.Take()
	}
	page.shows("ann", "bob")
}

func TestANewIndexLeaderWaitsForSourcesThatAreSlowButHealthy(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	answers := s.Hold(answered(fetch))
	orders.shard().FailOver()
	page := orders.list().waits(700 * time.Millisecond)
	answers.Release()
	lag := page.succeeds().shows("ann", "bob").lag()
	s.expect(lag < 2*time.Second, "the page shows a lag of %v", lag)
}

func TestANewIndexLeaderWaitsOnlyBrieflyForASourceThatIsDown(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	s.home("cat").Crash()
	orders.shard().FailOver()
	page := orders.list()
	s.Run(50 * time.Millisecond)
	page.succeedsAtOnce().shows("ann", "bob")
}
