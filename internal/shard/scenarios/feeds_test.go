package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

func TestChangesThatArriveTwiceOrBackwardsCountOnce(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	hold := s.Hold(sent(push))
	s.open("ann", 1).succeeds()
	s.open("ann", 2).succeeds()
	s.open("bob", 3).succeeds()
	s.closeOrder("bob").succeeds()
	pushes := hold.Steal()
	for range 2 {
		slices.Reverse(pushes)
		takeAll(pushes)
		s.Run(moment)
	}
	takeAll(pushes[:3])
	s.Run(tick)

	orders.list().shows("ann")
	report := orders.shard().Report().Index
	s.expect(report.Changes == 5 && orders.shard().Stored('e') == 1, "applied: %v", report)
}

func TestALostChangeIsFetchedWhenTheNextShowsTheGap(t *testing.T) {
	s := begin(t)
	orders, next := s.ready(openOrders()), s.neighbours("ann", 1)[0]
	lost := s.Hold(sent(push))
	s.open("ann", 1).succeeds()
	lost.Steal()
	s.open(next, 2).succeedsAtOnce()
	orders.list().shows("ann", next)
}

func TestALostLastChangeIsFetchedAtTheNextRefresh(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	lost := s.Hold(sent(push))
	s.open("ann", 1).succeeds()
	lost.Steal()
	s.Run(time.Second)
	orders.list().shows("ann")
}

func TestAnIndexerThatCrashesGoesOnFromItsCheckpoint(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.open("ann", 1).succeedsAtOnce()
	unlogged := s.Hold(commits(orders.shard()))
	s.open("bob", 2).succeedsAtOnce()
	orders.shard().Crash()
	unlogged.Release()
	s.open("cat", 3).succeedsAtOnce()
	s.Run(time.Minute) // Long enough for the log to be trimmed.

	orders.shard().Elect()
	orders.list().shows("ann", "bob", "cat")
}

func TestWhileIndexingIsHeldBackNothingWrongIsSaid(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.open("ann", 1).succeedsAtOnce()
	s.open("bob", 2).succeedsAtOnce()
	held, since := s.Hold(changes), s.Now()

	s.closeOrder("ann").succeedsWithoutItsPush()
	cat := s.open("cat", 3).succeedsAtOnce()
	orders.list().shows("bob")
	refusal := orders.list(cat.token()).gets(api.Error_NOT_CURRENT).reply.Error
	s.expect(refusal.GetLagMs() >= 5000 && refusal.RetryAfterMs > 0, "the refusal is %v", refusal)

	s.closeOrder("bob").succeedsAtOnce()
	lag := orders.list().shows().lag()
	s.expect(lag >= s.Now()-since-moment && lag < s.Now()-since+time.Second, "lag is %v after %v", lag, s.Now()-since)

	held.Release()
	orders.list(cat.token()).shows("cat")
	s.Run(time.Second)
	s.expect(orders.list().lag() < time.Second, "lag has not fallen")
}

// The first draft counted a fetch as soon as it was answered.
func TestLagCountsChangesThatHaveArrivedAndAreNotApplied(t *testing.T) {
	s := begin(t, func(s *scenario) { s.indexOptions.MaxChangesPerSecond = 100 })
	orders := s.ready(openOrders())
	s.flood(5000, 100*time.Millisecond, func() {})
	s.Run(3 * time.Second)
	s.expect(orders.list().lag() >= 3*time.Second, "lag hides the backlog")
}

func TestAChangeThatWasVisibleAndNeverLoggedIsNotTakenForGranted(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.Hold(commits(orders.shard()))
	written := s.open("ann", 1).token()
	orders.list(written).succeedsAtOnce().shows("ann")

	held := s.Hold(changes)
	orders.shard().FailOver()
	page := orders.list(written).waits(time.Second)
	held.Release()
	page.shows("ann")
}

func TestADeposedSourceProvesNothingAboutLag(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.Hold(barriers(s.home("ann")))
	s.Run(3 * time.Second)
	s.expect(orders.list().lag() >= 3*time.Second, "a source that has passed no barrier counts as current")

	orders.shard().FailOver()
	s.expect(orders.list().succeeds().reply.GetQuery().LagMs == nil, "a new leader claims to know its lag")
}

func TestAFollowerServesATokenWhileItsShardHasNoLeader(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	lost := s.Hold(sent(push))
	written := s.open("ann", 1).token()
	s.home("ann").Crash()
	lost.Steal()
	orders.list(written).succeedsAtOnce().shows("ann")
}

func TestATokenOfAWriteThatTouchedNoEntryIsReached(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	orders.list(s.put("ann", `"n":1`).token()).succeedsAtOnce()
}

func TestManyTokenHoldersShareOneFetch(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.Hold(sent(push))
	fetches := s.Hold(sent(fetch))
	written := s.open("ann", 1).token()
	var waiting []*call
	for range 100 {
		waiting = append(waiting, orders.list(written))
	}
	s.Run(moment)
	s.expect(fetches.Count() == 1, "%d fetches", fetches.Count())
	fetches.Release()
	for _, c := range waiting {
		c.shows("ann")
	}
}

func TestATokenFromTheFutureHoldsUpNoOther(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	// Each is refused at once, so it takes a stream of them to keep the source's fetches falling short for a second.
	for range 200 {
		orders.list(s.forged("ann"))
		s.Run(5 * time.Millisecond)
	}
	s.Hold(sent(push))
	start := s.Now()
	genuine := s.open("ann", 1).token()
	future := orders.list(s.forged("ann"))
	orders.list(genuine).shows("ann")
	s.expect(s.Now()-start < 100*time.Millisecond, "it waited %v", s.Now()-start)
	future.gets(api.Error_INVALID)
}

func TestBadQueriesAreRefused(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	for _, bad := range []string{"damaged", token.Encode(2, 1, s.home("ann").ID, 0, 1), token.Encode(1, 1, 999, 0, 1)} {
		orders.list(bad).gets(api.Error_INVALID)
	}
	orders.query(&api.QueryRequest{Cursor: "damaged"}).gets(api.Error_INVALID)
	orders.list(token.Encode(1, 2, 999, 0, 1<<40)).succeedsAtOnce() // Another table's says nothing here.
}

func TestTheChangeLogIsTrimmedOnceEveryIndexHasIt(t *testing.T) {
	s := begin(t)
	s.ready(openOrders())
	emails := s.ready(unique("email"))
	held := s.Hold(of(emails.shard(), changes))
	s.put("ann", `"email":"a@x","merchant":1,"open":true,"at":1`).succeeds()
	s.Run(time.Minute)
	s.expect(s.home("ann").Stored('c') == 1, "the change went before an index had it")
	held.Release()
	s.Run(time.Minute)
	s.expect(s.home("ann").Stored('c') == 0 && s.home("ann").Report().Base.LogBytes == 0, "the change is still there")
}

// flood opens orders at a steady rate, and returns the writes.
func (s *scenario) flood(perSecond int, d time.Duration, each func()) (writes []*call) {
	for end := s.Now() + d; s.Now() < end; s.Run(moment) {
		for range perSecond / 100 {
			writes = append(writes, s.open(fmt.Sprint("order", s.Now(), len(writes)), len(writes)))
		}
		each()
	}
	return writes
}

func TestASlowIndexRefusesWritesBeforeItsLagPassesTwoSeconds(t *testing.T) {
	s := begin(t, func(s *scenario) { s.indexOptions.MaxChangesPerSecond = 100 })
	orders := s.ready(openOrders())
	writes := s.flood(300, 8*time.Second, func() {
		lag := orders.shard().Report().Index.GetLagMs()
		s.expect(lag <= 2000, "lag is %d ms", lag)
	})
	s.put("ann", `"n":1`).succeedsAtOnce() // It is bound for no index.

	outcomes := map[api.Error_Code]int{}
	for _, w := range writes {
		outcomes[w.code()]++
	}
	s.expect(len(outcomes) == 2 && outcomes[api.Error_OVERLOADED] > 0 && outcomes[ok] >= 600, "outcomes: %v", outcomes)
	s.Run(2 * time.Second)
	s.open("ann", 1).succeedsAtOnce()
}

func TestAnIndexThatIsBrieflyBehindRefusesNoWrite(t *testing.T) {
	s := begin(t, func(s *scenario) { s.indexOptions.MaxChangesPerSecond = 100 })
	s.ready(openOrders())
	for range 2 {
		for _, w := range s.flood(200, 700*time.Millisecond, func() {}) {
			w.succeeds()
		}
		s.Run(5 * time.Second)
	}
}

// The first draft throttled on lag, which one dead base shard raises without end.
func TestADeadSourceThrottlesNobody(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.home("ann").Crash()
	s.Run(10 * time.Second)
	s.expect(orders.list().lag() >= 10*time.Second, "lag hides the dead source")
	s.open("bob", 1).succeedsAtOnce()
	s.closeOrder("bob").succeedsAtOnce()
}

func TestAnIndexShardThatDiesWithABacklogThrottlesNobody(t *testing.T) {
	s := begin(t, func(s *scenario) { s.indexOptions.MaxChangesPerSecond = 100 })
	orders := s.ready(openOrders())
	s.flood(2000, 100*time.Millisecond, func() {})
	s.Run(500 * time.Millisecond)
	s.open("bob", 2).gets(api.Error_OVERLOADED)

	orders.shard().Crash()
	s.Run(time.Second)
	s.open("bob", 2).succeedsAtOnce()
}

func TestAnIndexShardThatHasLostItsMajorityThrottlesNobody(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.Hold(commits(orders.shard()))
	for _, w := range s.flood(100, 2*time.Second, func() {}) {
		w.succeeds()
	}
}

// Its fetches were all of one size, so a bulk load could push a healthy shard off the change log.
func TestAnIndexShardGainsOnWritersThatLogMuchBetweenItsFetches(t *testing.T) {
	const rounds, saves, writes = 6, 2, 15
	s := begin(t)
	orders := s.ready(openOrders())
	ids, note := s.neighbours("ann", rounds*saves*writes), strings.Repeat("x", 10_000)
	held := s.Hold(changes)
	for round := range slices.Chunk(ids, saves*writes) {
		for run := range slices.Chunk(round, writes) {
			for _, id := range run {
				s.put(id, `"merchant":1,"open":true,"at":1,"note":%q`, note).succeeds()
			}
			s.Run(time.Second)
		}
		fetches := slices.DeleteFunc(held.Steal(), func(step *shardtest.Step) bool { return step.To != s.home("ann").ID })
		held = s.Hold(changes)
		fetches[len(fetches)-1].Take()
		s.Run(2 * tick)
	}
	stored := orders.shard().Stored('e')
	s.expect(stored >= len(ids)-saves*writes, "the index has %d of %d entries", stored, len(ids))
}

func TestAnIndexShardKeepsToItsNodesMemoryAndGivesItBack(t *testing.T) {
	for _, failOver := range []bool{false, true} {
		t.Run(fmt.Sprint("failover=", failOver), func(t *testing.T) {
			const capacity = 64 << 10
			pool := quota.NewPool(capacity)
			s := begin(t, func(s *scenario) { s.indexOptions.QueueMemory = pool })
			orders := s.ready(openOrders())
			held := s.Hold(commits(orders.shard()))
			s.flood(4000, time.Second, func() {})
			s.expect(0 < pool.Used() && pool.Used() <= capacity, "its queue holds %d bytes", pool.Used())
			last := s.open("ann", 1e6).token()
			if failOver {
				orders.shard().FailOver()
			}
			held.Release()
			s.Run(3 * time.Second)
			s.expect(orders.list(last).succeedsAtOnce().lag() < 2*time.Second, "it has not caught up")
			s.expect(pool.Used() == 0, "%d bytes are never given back", pool.Used())
		})
	}
}
