package scenarios

import (
	"math"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// summarized begins a scenario whose index counts as large, and ends when its sources are quiet.
// Of the seven, one is refreshed in full in each round. So a test that turns on that runs once for each turn.
func summarized(t *testing.T, test func(s *scenario, orders build)) {
	t.Parallel()
	const sources = 7
	for turn := range time.Duration(sources) {
		t.Run("", func(t *testing.T) {
			s := begin(t, func(s *scenario) {
				s.indexOptions.SpanSources, s.indexOptions.ManyPairs = sources, 1
				for i := range uint64(sources - 3) {
					s.moreStarts = append(s.moreStarts, math.MaxUint64-sources+i)
				}
			})
			s.open("ann", 1).succeeds()
			s.open("bob", 2).succeeds()
			orders := s.ready(openOrders())
			s.Run(time.Second + turn*time.Second/2 + 2*tick)
			test(s, orders)
		})
	}
}

func TestQuietSourcesAreRenewedWithoutFetchesOfTheirOwn(t *testing.T) {
	summarized(t, func(s *scenario, orders build) {
		direct := s.tally(sent(fetch))
		crowded := s.tally(sent(func(r *wire.Request) bool { return len(r.GetAggregate().GetFetches()) > 1 }))
		token := s.put(s.neighbours("ann", 1)[0], `"open":false`).token()
		s.Run(600 * time.Millisecond)
		orders.list(token).succeedsAtOnce()
		orders.staysFresh("ann", "bob")
		s.expect(*direct+*crowded == 0, "%d fetches went directly, and %d rounds had several", *direct, *crowded)
	})
}

func TestAQuietSourceStillMarksAndTrims(t *testing.T) {
	summarized(t, func(s *scenario, orders build) {
		held := s.Hold(changes)
		s.closeOrder("ann").succeedsWithoutItsPush()
		orders.list().shows("bob")
		held.Release()
		for range 12 {
			orders.staysFresh("bob")
		}
		s.expect(s.home("ann").Report().Base.LogBytes == 0, "the change log is not trimmed")
	})
}

// A page may lack a match only if its lag says so.
func TestASummaryProvesNothingBeyondALostPush(t *testing.T) {
	for _, missed := range []time.Duration{0, 2500 * time.Millisecond} {
		t.Run(missed.String(), func(t *testing.T) {
			summarized(t, func(s *scenario, orders build) {
				s.ready(&api.IndexDefinition{Partition: []string{"tag"}}) // It keeps the summaries going.
				s.Run(2 * tick)
				id, written := s.neighbours("ann", 1)[0], s.Now()
				pushes, fetches := s.Hold(sent(push)), s.Hold(sent(fetch))
				rounds := s.Hold(of(orders.shard(), sent(aggregate)))
				s.open(id, 3).succeeds()
				s.Run(missed)
				rounds.Release()
				for range 20 {
					s.Run(100 * time.Millisecond)
					s.expect(orders.list().lag() >= s.Now()-written, "the lag hides a change")
				}
				pushes.Steal()
				fetches.Release()
				s.Run(time.Second)
				orders.staysFresh("ann", "bob", id)
			})
		})
	}
}

func TestNoSummaryRenewsALeaseThatHasRunOut(t *testing.T) {
	summarized(t, func(s *scenario, orders build) {
		cut := s.Hold(sent(aggregate))
		s.Run(3 * time.Second)
		slow := s.Hold(commits(s.home("ann")))
		s.Hold(changes)
		closing := s.closeOrder("ann").waits(moment)
		cut.Release()
		s.Run(2 * tick)
		slow.Release()
		closing.succeedsWithoutItsPush()
		orders.list().shows("bob")
	})
}

func TestTheSummariesOfOtherIndexShardsDoNotHoldUpWritesBesideADeadOne(t *testing.T) {
	summarized(t, func(s *scenario, orders build) {
		s.ready(&api.IndexDefinition{Partition: []string{"tag"}})
		s.Run(time.Second)
		orders.shard().Crash()
		s.closeOrder("ann").succeeds()
	})
}

func TestALargeIndexCallsNoSourceBecauseItsAggregatorIsLate(t *testing.T) {
	summarized(t, func(s *scenario, orders build) {
		direct := s.tally(sent(fetch))
		s.Hold(of(s.Shard(s.table.Ranges[0].Shard), sent(aggregate)))
		for range 20 {
			s.Run(100 * time.Millisecond)
			s.expect(orders.checks("ann", "bob") == 0, "a lease has lapsed")
		}
		orders.staysFresh("ann", "bob")
		s.expect(*direct == 0, "%d fetches went directly", *direct)
	})
}

func TestALargeIndexRestsAndWakes(t *testing.T) {
	summarized(t, func(s *scenario, orders build) {
		orders.staysFresh("ann", "bob")
		orders.staysFresh("ann", "bob") // By now its checkpoints have been told, so it rests without another round.
		last := s.Now()
		s.Run(9400 * time.Millisecond)
		late := s.Hold(answered(aggregate))
		s.Run(last + 10100*time.Millisecond - s.Now())
		late.Release()
		s.Run(5 * time.Second)
		s.expect(s.quiet(10*time.Second), "an unused index still refreshes")
		direct := s.tally(sent(fetch))
		asked := s.Now()
		s.expect(orders.list().lag() < 2*tick && s.Now()-asked < 2*tick, "the page that woke the index is late or stale")
		orders.staysFresh("ann", "bob")
		s.expect(*direct == 0, "%d fetches went directly", *direct)
	})
}
