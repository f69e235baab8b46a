package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func aggregate(r *wire.Request) bool { return r.GetAggregate() != nil }
func refreshes(r *wire.Request) bool { return r.GetRefreshes() != nil }

// aggregated begins a scenario whose three base shards make one span, and counts the fetches that go past its aggregator.
func aggregated(t *testing.T) (s *scenario, orders build, direct *int) {
	s = begin(t, func(s *scenario) { s.indexOptions.SpanSources = 3 })
	s.open("ann", 1).succeeds()
	s.open("bob", 2).succeeds()
	orders, direct = s.ready(openOrders()), new(int)
	s.Run(2 * tick)
	s.Hold(func(step *shardtest.Step) bool {
		if sent(fetch)(step) {
			*direct++
		}
		return false
	})
	return s, orders, direct
}

// staysFresh demands leases and a small lag for some seconds.
func (x build) staysFresh(want ...string) {
	x.t.Helper()
	for range 50 {
		x.Run(100 * time.Millisecond)
		x.expect(x.checks(want...) == 0, "a lease has lapsed")
		lag := x.list().lag()
		x.expect(lag < 1200*time.Millisecond, "the lag is %v", lag)
	}
}

func TestAnAggregatorSparesEveryDirectFetch(t *testing.T) {
	s, orders, direct := aggregated(t)
	s.open("cat", 3).succeeds()
	orders.staysFresh("ann", "bob", "cat")
	s.expect(*direct == 0, "%d fetches went directly", *direct)
}

func TestNothingDependsOnAnAggregator(t *testing.T) {
	for name, lost := range map[string]steps{
		"its callers cannot reach it": sent(aggregate),
		"it cannot reach the sources": sent(refreshes),
		"its answers are lost":        answered(aggregate),
	} {
		t.Run(name, func(t *testing.T) {
			s, orders, _ := aggregated(t)
			s.Hold(lost)
			orders.staysFresh("ann", "bob")
		})
	}
}

func TestARefreshThatOvertakesAPushWaitsForItAndProvesNothingUntilThen(t *testing.T) {
	s, orders, direct := aggregated(t)
	answer := s.Hold(answered(aggregate))
	asking := s.Hold(sent(aggregate))
	asking.Await()
	slow := s.Hold(sent(push))
	written := s.Now()
	s.open("cat", 3).succeedsAtOnce()
	asking.Release()
	answer.Await()
	answer.Release()
	s.Run(tick)
	lag := orders.list().shows("ann", "bob").lag()
	s.expect(lag > s.Now()-written+moment, "the refresh counted without the change: the lag is %v", lag)
	slow.Release()
	orders.staysFresh("ann", "bob", "cat")
	s.expect(*direct == 0, "a push that was only late was taken for lost")
}

func TestARefreshFindsALostPush(t *testing.T) {
	s, orders, _ := aggregated(t)
	lost := s.Hold(sent(push))
	s.open("cat", 3).succeeds()
	lost.Steal()
	s.Run(time.Second)
	orders.staysFresh("ann", "bob", "cat")
}
