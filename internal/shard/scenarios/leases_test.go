package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// twoOrders begins a scenario with Ann's and Bob's orders in a ready index.
func twoOrders(t *testing.T, def *api.IndexDefinition) (*scenario, build) {
	s := begin(t)
	s.open("ann", 1).succeeds()
	s.open("bob", 2).succeeds()
	return s, s.ready(def)
}

// checks lists the open orders, and returns how many base shards that asked.
func (x build) checks(want ...string) int {
	x.t.Helper()
	hold := x.Hold(sent(check))
	page := x.list()
	x.Run(moment)
	asked := hold.Count()
	hold.Release()
	page.shows(want...)
	return asked
}

func TestUnderALeaseOnlyMarkedRowsAreChecked(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	s.expect(orders.checks("ann", "bob") == 0, "unmarked rows were checked")

	undecided, late := s.Hold(commits(s.home("ann"))), s.Hold(changes)
	closing := s.closeOrder("ann")
	undecided.Await()
	if markFirst {
		s.expect(orders.checks("ann", "bob") == 1, "a marked row that still matches must be checked, and kept")
	} else {
		s.expect(orders.checks("ann", "bob") == 0, "a row was marked before its commit")
	}
	undecided.Release()
	closing.succeeds()
	s.expect(orders.checks("bob") == 1, "a marked row that has left must be checked")

	late.Release()
	s.Run(tick)
	s.expect(orders.checks("bob") == 0 && orders.intents() == 0, "the mark outlived its change")
}

func TestWithCheckOnReadEveryRowIsCheckedAndNoneMarked(t *testing.T) {
	def := openOrders()
	def.CheckOnRead = true
	s, orders := twoOrders(t, def)
	s.Hold(changes)
	s.Hold(sent(intent))
	s.closeOrder("ann").succeedsAtOnce()
	s.expect(orders.checks("bob") == 2, "a row was trusted")
}

func TestARowThatCannotBeCheckedFailsTheQuery(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	s.home("ann").Crash()
	orders.list().succeedsAtOnce().shows("ann", "bob") // The lease outlasts a failover.
	s.Run(wire.SourceLeaseTime)
	orders.list().gets(api.Error_UNAVAILABLE)
}

func TestAMarkGuardsAnEntryThatHasYetToArrive(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	hold := s.Hold(sent(push))
	s.open("cat", 3).succeeds()
	s.closeOrder("cat").succeeds()
	hold.Steal()[0].Take()
	s.Run(tick)
	s.expect(orders.checks("ann", "bob") == 1, "the closed order was not checked")
}

func TestAnEarlierChangeDoesNotEndALaterMark(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	hold := s.Hold(sent(push))
	s.closeOrder("ann").succeeds()
	s.open("ann", 1).succeeds()
	s.closeOrder("ann").succeeds()
	takeAll(hold.Steal()[:2])
	s.Run(tick)
	orders.list().shows("bob")
}

func TestAMarkWhoseLeaderDiedGoesUnaided(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	hold := s.Hold(commits(s.home("ann")))
	s.closeOrder("ann")
	hold.Await()
	s.home("ann").FailOver()
	hold.Release()
	s.Run(time.Second)
	s.expect(orders.checks("ann", "bob") == 0 && orders.intents() == 0, "the mark is left")
}

func TestWhenMarksFailWritesWaitOutTheLeaseAndOnlyThatPairFallsBack(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	other := s.neighbours("ann", 1)[0]
	s.open(other, 3).succeedsAtOnce()
	marks := s.Hold(of(s.home("ann"), sent(intent)))
	s.Hold(sent(push))
	s.closeOrder("ann").waits(wire.SourceLeaseTime).succeeds()
	s.expect(orders.checks("bob", other) == 1, "exactly Ann's shard must be asked")
	s.closeOrder(other).succeedsAtOnce()
	orders.list().shows("bob")

	marks.Steal()
	s.Run(10 * time.Second)
	s.open("ann", 1).succeeds()
	s.Run(time.Second)
	s.expect(orders.checks("ann", "bob") == 0, "the lease has not come back")
}

func TestADeadIndexShardStopsWritesForOneLeaseAtMost(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	orders.shard().Crash()
	s.open("cat", 3).succeedsAtOnce()
	s.closeOrder("ann").succeeds()
	s.closeOrder("bob").succeedsAtOnce()
	orders.shard().Elect()
	orders.list().shows("cat")
}

// In the first draft the wait was forgotten at a failover.
func TestANewBaseLeaderHonoursItsPredecessorsLease(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	s.Hold(changes)
	s.Hold(sent(intent))
	s.home("ann").FailOver()
	s.closeOrder("ann").waits(wire.SourceLeaseTime).succeeds()
	orders.list().shows("bob")
}

func TestALeaseCountsFromWhenItsFetchWasSent(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	slow := s.Hold(answered(fetch))
	slow.Await()
	s.Hold(sent(intent))
	s.Hold(sent(push))
	closing := s.closeOrder("ann")
	s.Run(wire.SourceLeaseTime - 100*time.Millisecond)
	s.Hold(sent(fetch))
	slow.Release()

	closing.succeeds()
	orders.list().shows("bob")
}

func TestNoLeaseIsGrantedWhileAnUnmarkedCommitIsInFlight(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	fetches := s.Hold(sent(fetch))
	s.Run(3 * time.Second)
	fetches.Steal()
	undecided := s.Hold(commits(s.home("ann")))
	closing := s.closeOrder("ann")
	undecided.Await()
	s.expect(orders.intents() == 0, "the scenario needs an unmarked commit")
	s.Run(3 * time.Second)

	s.Hold(changes)
	undecided.Release()
	closing.succeeds()
	orders.list().shows("bob")
}

func TestALeaseHoldsOnlyOnceItsChangesAreApplied(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	orders.shard().Crash()
	s.closeOrder("ann").succeeds()
	s.Run(10 * time.Second)
	s.Hold(commits(orders.shard()))
	orders.shard().Elect()
	s.Run(time.Second)
	orders.list().shows("bob")
}

func TestAnIndexLeaderThatMayBeDeposedAnswersNoPageWhateverItsLeases(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	s.Hold(barriers(orders.shard()))
	orders.list().gets(api.Error_UNAVAILABLE)
}

func TestASuspendedMachineLosesItsLeasesByTheWallClock(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	orders.shard().Suspended = time.Minute
	s.expect(orders.checks("ann", "bob") == 2, "a lease survived the suspension")
}

func TestPagesWithoutLeasesTakeTurnsAndThoseThatWaitCheckNothing(t *testing.T) {
	s := begin(t)
	ids := s.neighbours("ann", 20)
	for i, id := range ids {
		s.open(id, i).succeeds()
	}
	orders := s.ready(openOrders())
	fetches := s.Hold(sent(fetch))
	s.Run(wire.SourceLeaseTime + tick)
	checks := s.Hold(sent(check))
	var pages []*call
	for i := range uint32(300) { // They differ, or they would share a page.
		pages = append(pages, orders.query(&api.QueryRequest{Limit: 20 + i}))
	}
	s.Run(moment)
	const fillGate = 2048/20 + 1
	s.expect(checks.Count() == fillGate, "%d pages are checking their rows", checks.Count())

	fetches.Release()
	s.Run(2 * tick)
	for _, step := range checks.Steal() {
		step.Take()
	}
	s.Run(time.Second)
	s.expect(checks.Count() == 0, "%d more pages have checked their rows, though the lease is back", checks.Count())
	for _, page := range pages {
		page.shows(ids...)
	}
}

func TestADroppedIndexIsMarkedUntilItsLeasesHaveEnded(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	orders.shard().View = s.View() // It never hears of the drop.
	orders.becomes(api.Index_DROPPING)
	s.Run(200 * time.Millisecond)
	s.Hold(sent(push))
	s.closeOrder("ann").succeedsWithoutItsPush()
	orders.list().shows("bob")

	s.RunUntil(func() bool { return s.home("bob").Report().Base.TableVersion == s.View().Version })
	s.closeOrder("bob").succeedsAtOnce()
	orders.list().shows()
}

func TestAnIndexLeaderThatCanFetchButNotLogStopsWritesOnlyOnce(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.Hold(commits(orders.shard()))
	s.open("ann", 1).succeedsAtOnce()
	s.closeOrder("ann").succeeds()
	s.Run(2 * time.Second)
	for range 100 {
		s.open("ann", 1).succeedsAtOnce()
		s.closeOrder("ann").succeedsAtOnce()
		s.Run(200 * time.Millisecond)
	}
}

func TestAMarkThatDiedWithItsLeaderLetsNoRowThrough(t *testing.T) {
	for name, step := range map[string]func(*scenario) steps{
		"while its commit is in flight":  func(s *scenario) steps { return commits(s.home("ann")) },
		"while its answer is on the way": func(*scenario) steps { return marksAnswered },
	} {
		t.Run(name, func(t *testing.T) {
			s, orders := twoOrders(t, openOrders())
			held := s.Hold(step(s))
			closing := s.closeOrder("ann")
			held.Await()
			orders.shard().FailOver()
			s.Run(4 * tick) // The new leader asks for a lease.
			s.Hold(changes)
			held.Release()
			closing.succeeds()
			orders.list().shows("bob")
		})
	}
}

// A leader that can pass no barrier may have a successor, with a lease from an earlier leader of the source.
func TestAMarkCountsOnlyAfterABarrier(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	round := s.Hold(barriers(orders.shard()))
	closing := s.closeOrder("ann")
	closing.waits(tick)
	round.Release()
	closing.succeedsAtOnce()
}
