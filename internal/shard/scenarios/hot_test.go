package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (x build) spread(width uint32) *call {
	match := doc(`"merchant":1`)
	return x.submit(x.bucket(match, 0), &wire.Request{Op: &wire.Request_Spread{Spread: &api.Spread{Value: x.value(match), Width: width}}})
}

func fourShards() *api.IndexDefinition {
	def := openOrders()
	def.Shards = 4
	return def
}

func (x build) spreads() []*api.Spread {
	return x.bucket(doc(`"merchant":1`), 0).Report().Index.Spreads
}

// entries returns how many entries each of merchant 1's possible buckets has.
func (x build) entries() (counts []int) {
	for bucket := range x.Ranges {
		counts = append(counts, x.bucket(doc(`"merchant":1`), bucket).Stored('e'))
	}
	return counts
}

func TestRowsStayInTheirBucketWhenAValueIsSpread(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	old := s.openMany(8)
	orders.spread(4).succeeds()
	s.Run(time.Second)
	ids := s.openMany(26)
	counts := orders.entries()
	s.expect(counts[0] > len(old) && slices.Min(counts) > 0, "the buckets have %v", counts)
	orders.list().shows(ids...)

	for _, id := range ids {
		s.home(id).FailOver() // The new leader knows of no spread.
		s.closeOrder(id).succeedsAtOnce()
	}
	s.Run(time.Second)
	s.expect(slices.Max(orders.entries()) == 0, "the buckets still have %v", orders.entries())
}

func TestASpreadValueIsReportedCoolOnlyOnceItsWritesHaveStopped(t *testing.T) {
	s := begin(t, func(s *scenario) { s.indexOptions.HotRate = 400 })
	orders := s.ready(fourShards())
	orders.spread(4).succeeds()
	cool := func() int { return len(orders.bucket(doc(`"merchant":1`), 0).Report().Index.Cool) }
	s.openSteadily(s.neighbours("ann", 200))
	s.expect(cool() == 0, "a value is cool at a hot rate")
	s.Run(time.Minute)
	s.expect(cool() == 1, "the value has not cooled")
}

func TestNoWriterUsesASpreadBeforeItIsLogged(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	first := orders.bucket(doc(`"merchant":1`), 0)
	unlogged := s.Hold(commits(first))
	orders.spread(4).waits(time.Second)
	ids := s.openMany(8)
	first.FailOver()
	unlogged.Release()
	orders.list().shows(ids...)
}

func TestASpreadValuesPageWaitsForEveryBucketAndReportsTheWorstLag(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	orders.spread(2).succeeds()
	second := orders.bucket(doc(`"merchant":1`), 1)
	s.Hold(of(second, changes))
	s.Run(3 * time.Second)
	s.expect(orders.list().lag() >= 3*time.Second, "lag hides the second bucket")
	orders.list(s.open("ann", 1).token()).gets(api.Error_NOT_CURRENT)
	second.Crash()
	orders.list().gets(api.Error_UNAVAILABLE)
}

func TestOnlyAHotValueIsSpread(t *testing.T) {
	s := begin(t, func(s *scenario) { s.indexOptions.HotRate = 150 })
	orders := s.ready(fourShards())
	spreads := orders.spreads
	s.flood(100, 4*time.Second, func() {})
	s.expect(len(spreads()) == 0, "a warm value was spread")

	s.flood(300, 2*time.Second, func() {})
	s.Run(time.Second)
	s.expect(len(spreads()) == 0, "a burst that the shard took in its stride was spread")

	s.flood(300, 4*time.Second, func() {})
	s.expect(len(spreads()) == 1 && spreads()[0].Width == 4, "the spreads are %v", spreads())
	s.expect(slices.Min(orders.entries()) > 0, "the buckets have %v", orders.entries())
}

func TestCatchingUpIsNotMistakenForAHotspot(t *testing.T) {
	s := begin(t, func(s *scenario) { s.indexOptions.HotRate = 150 })
	orders := s.ready(fourShards())
	s.open("ann", 1).succeedsAtOnce()
	held := s.Hold(changes)
	s.flood(100, 5*time.Second, func() {})
	held.Release()
	s.Run(2 * time.Second)
	s.expect(len(orders.spreads()) == 0, "the value was spread")
}

func TestAUniqueValueIsNeverSpread(t *testing.T) {
	s, def := begin(t), unique("merchant")
	def.Shards = 4
	s.ready(def).spread(4).gets(api.Error_INVALID)
}

func TestAValueIsSpreadAtAnyRateThatItsShardCannotTake(t *testing.T) {
	s := begin(t, func(s *scenario) { s.indexOptions.MaxChangesPerSecond, s.indexOptions.HotRate = 200, 1e6 })
	orders := s.ready(fourShards())
	s.flood(100, 3*time.Second, func() {})
	s.expect(len(orders.spreads()) == 0, "a value was spread although its shard kept up")

	s.flood(400, 5*time.Second, func() { s.expect(orders.list().lag() <= 2*time.Second, "lag passed 2 s") })
	s.expect(len(orders.spreads()) == 1, "the value was not spread")
	for _, w := range s.flood(400, time.Second, func() {}) {
		w.succeeds()
	}
}

func bucketRead(r *wire.Request) bool { return r.GetBucket() != nil }
func relayed(r *wire.Request) bool    { return r.GetRelay() != nil }

// spreadOverFour returns once the writers know.
func spreadOverFour(t *testing.T) (*scenario, build) {
	s := begin(t)
	orders := s.ready(fourShards())
	orders.spread(4).succeeds()
	s.Run(time.Second)
	return s, orders
}

func TestABucketIsAskedForItsLikelyRowsAndAgainIfItHasMoreOfThePage(t *testing.T) {
	s, orders := spreadOverFour(t)
	var ids []string
	for i := 0; len(ids) < 60; i++ {
		if id := fmt.Sprint(i); s.hash(id)%4 == 2 {
			s.open(id, i).succeeds()
			ids = append(ids, id)
		}
	}
	s.Run(moment)
	var limits []uint32
	s.Hold(func(step *shardtest.Step) bool {
		if sent(bucketRead)(step) {
			limits = append(limits, step.Request.GetBucket().Query.Limit)
		}
		return false
	})
	orders.query(&api.QueryRequest{Limit: 50}).shows(ids[:50]...)
	s.expect(slices.Equal(limits, []uint32{29, 29, 29, 50}), "the buckets were asked for %v rows", limits)
}

func TestIdenticalQueriesOfASpreadValueAreCoalesced(t *testing.T) {
	s, orders := spreadOverFour(t)
	ids := s.openMany(8)
	reads := s.Hold(sent(bucketRead))
	var pages []*call
	for range 100 {
		pages = append(pages, orders.list())
	}
	other := orders.query(&api.QueryRequest{Limit: 2})
	s.Run(moment)
	s.expect(reads.Count() == 3*3, "%d reads: the first query, the other 99 and the odd one should each make three", reads.Count())
	reads.Release()
	other.shows(ids[:2]...)
	for _, page := range pages {
		page.shows(ids...)
	}
}

func TestALoneCallerDoesNotWaitForOthersToCoalesceWith(t *testing.T) {
	s, orders := spreadOverFour(t)
	began := s.Now()
	for range 10 {
		orders.list().succeeds()
	}
	s.expect(s.Now()-began < time.Millisecond, "ten pages took %v", s.Now()-began)
}

func TestAQueryDoesNotShareAPageThatWasBegunBeforeItCame(t *testing.T) {
	for bucket, slow := range []steps{answered(bucketRead), answered(relayed)} {
		t.Run(fmt.Sprint("at bucket ", bucket), func(t *testing.T) {
			s, orders := spreadOverFour(t)
			ids, at := s.openMany(8), orders.bucket(doc(`"merchant":1`), bucket)
			s.Run(moment)
			held := s.Hold(slow)
			before := orders.queryAt(at, &api.QueryRequest{})
			held.Await()
			s.closeOrder("a").succeeds()
			after := orders.queryAt(at, &api.QueryRequest{})
			held.Release()
			before.shows(ids...)
			after.shows(ids[1:]...)
		})
	}
}

func TestAMuchReadValueHasRelaysForAsLongAsThatLasts(t *testing.T) {
	s := begin(t, func(s *scenario) { s.indexOptions.HotReads = 1000 })
	orders := s.ready(fourShards())
	ids, relay := s.openMany(3), orders.bucket(doc(`"merchant":1`), 1)
	read := func(at *shardtest.Shard, perSecond int) (relays uint32) {
		var last *call
		for end := s.Now() + 2*time.Second; s.Now() < end; s.Run(moment) {
			for range perSecond / 100 {
				last = orders.queryAt(at, &api.QueryRequest{})
			}
		}
		return last.shows(ids...).reply.GetQuery().Relays
	}
	s.expect(read(nil, 800) == 0, "a warm value has relays")
	s.expect(read(nil, 1200) == 3, "a much-read value has too few relays")
	s.expect(read(relay, 800) == 2, "the queries that a relay stands for are not counted")
	s.expect(read(relay, 300) == 0, "a value that has cooled still has relays")

	own := orders.bucket(doc(`"merchant":1`), 0)
	read(nil, 200)
	own.Load = 0.7
	s.expect(read(nil, 200) == 0, "a busy lane has relays for a value that it hardly feels")
	s.expect(read(nil, 300) == 1, "a busy lane has no relay")
	own.Load = 0.4
	s.expect(read(relay, 300) == 1, "the relay has ended because it helped")
	own.Load = 0.2
	s.expect(read(relay, 300) == 0, "an idle lane still has a relay")
}

func TestARelayAsksASlowShardLessOften(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	ids, relay := s.openMany(3), orders.bucket(doc(`"merchant":1`), 1)
	answers := s.Hold(answered(relayed))
	var pages []*call
	for range 200 {
		pages = append(pages, orders.queryAt(relay, &api.QueryRequest{}))
		s.Run(250 * time.Microsecond)
	}
	s.expect(answers.Count() >= 5 && answers.Count() <= 7, "%d calls in 50 ms", answers.Count())
	answers.Release()
	for _, page := range pages {
		page.shows(ids...)
	}
}

func TestAValueThatIsReadMoreThanWrittenIsNotSpreadWhileItsShardKeepsUp(t *testing.T) {
	s := begin(t, func(s *scenario) { s.indexOptions.HotRate = 150 })
	orders := s.ready(fourShards())
	s.flood(300, 5*time.Second, func() {
		for range 100 {
			orders.query(&api.QueryRequest{Limit: 1})
		}
	})
	s.expect(len(orders.spreads()) == 0, "the value was spread")
}

func TestARelayNeedsNoLeader(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	s.openMany(2)
	relay := orders.bucket(doc(`"merchant":1`), 1).Depose()
	orders.queryAt(relay, &api.QueryRequest{}).shows("a", "b")
	s.Hold(changes)
	s.closeOrder("a").succeeds()
	orders.queryAt(relay, &api.QueryRequest{}).shows("b")

	relay = orders.bucket(doc(`"merchant":1`), 1)
	relay.Crash()
	orders.queryAt(relay, &api.QueryRequest{}).shows("b")
}

func TestManyWaitingQueriesOfAValueThatIsNotSpreadAreCoalesced(t *testing.T) {
	def := openOrders()
	def.CheckOnRead = true
	s, orders := twoOrders(t, def)
	checks := s.Hold(sent(check))
	var pages []*call
	for range 1000 {
		pages = append(pages, orders.list())
	}
	s.Run(moment)
	s.expect(checks.Count() < 100, "%d checks for one page", checks.Count())
	checks.Release()
	for _, page := range pages {
		page.shows("ann", "bob")
	}
}

func TestQueriesShareAPageWhileTheirLaneHasNoTime(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	orders.shard().Busy = tick
	var pages []*call
	for range 1000 {
		pages = append(pages, orders.list())
	}
	for _, page := range pages {
		page.shows("ann", "bob")
	}
	s.expect(orders.shard().Shares < 100, "%d pages were made", orders.shard().Shares)
}

func TestAValueThatIsNotSpreadReadsOneShard(t *testing.T) {
	s, orders := spreadOverFour(t)
	s.put("ann", `"merchant":2,"open":true,"at":1`).succeedsAtOnce()
	s.Hold(sent(bucketRead))
	orders.query(&api.QueryRequest{Match: doc(`"merchant":2`)}).succeedsAtOnce().shows("ann")
}

func TestARelaySharesOnePageAmongQueriesWithDifferentTokens(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	relay, calls := orders.bucket(doc(`"merchant":1`), 1), s.Hold(sent(relayed))
	s.Hold(sent(push))
	tokens := []string{s.open("ann", 1).token(), s.open("bob", 2).token(), s.open("cat", 3).token()}
	var pages []*call
	for _, token := range tokens {
		pages = append(pages, orders.queryAt(relay, &api.QueryRequest{Tokens: []string{token}}))
	}
	s.Run(moment)
	s.expect(calls.Count() == 2, "%d calls: the first query should make one, and the others share one", calls.Count())
	calls.Steal()[1].Take()
	s.expect(slices.Contains(pages[1].ids(), "bob") && slices.Contains(pages[2].ids(), "cat"), "a token's write is missing")
}

func TestATokenThatIsBadOrSlowFailsNoOtherQuery(t *testing.T) {
	for _, want := range []api.Error_Code{api.Error_INVALID, api.Error_NOT_CURRENT} {
		t.Run(want.String(), func(t *testing.T) {
			s := begin(t)
			orders := s.ready(fourShards())
			ask := func(token string) *call {
				return orders.queryAt(orders.bucket(doc(`"merchant":1`), 1), &api.QueryRequest{Tokens: []string{token}})
			}
			good, bad := s.open("ann", 1).token(), token.Encode(1, s.table.Id, s.home("bob").ID, 0, 1000)
			if want == api.Error_NOT_CURRENT {
				s.Hold(of(s.home("bob"), changes))
				bad = s.open("bob", 2).token()
			}
			first, failing, other := ask(good), ask(bad), ask(good)
			s.Run(3 * tick)
			first.succeedsAtOnce().shows("ann")
			other.succeedsAtOnce().shows("ann")
			failing.gets(want)
		})
	}
}

func TestPagesThatMeetManyMarksShareTheirChecks(t *testing.T) {
	s, orders := twoOrders(t, openOrders())
	s.ready(&api.IndexDefinition{Partition: []string{"open"}})
	s.Hold(commits(s.home("ann")))
	s.closeOrder("ann").waits(moment)
	checks := s.Hold(sent(check))
	var pages []*call
	for range 100 {
		pages = append(pages, orders.list())
	}
	s.Run(moment)
	s.expect(checks.Count() <= 10, "100 pages made %d checks", checks.Count())
	checks.Release()
	for _, page := range pages {
		page.shows("ann", "bob")
	}
}

func TestOnlyTheBucketsThatATokensWriteConcernsFetchForIt(t *testing.T) {
	s, orders := spreadOverFour(t)
	ids := s.neighbours("ann", 12)
	orders.list(s.open(ids[0], 0).token()).shows(ids[0])
	s.Run(time.Second)
	fetches := map[string]bool{}
	s.Hold(func(step *shardtest.Step) bool {
		if sent(fetch)(step) && step.Request.GetFetch().Needed != 0 {
			fetches[fmt.Sprint(step.From, step.Request.GetFetch().Needed)] = true
		}
		return false
	})
	toFirst := of(orders.bucket(doc(`"merchant":1`), 0), sent(push))
	lost := s.Hold(func(step *shardtest.Step) bool { return sent(push)(step) && !toFirst(step) })
	for i := 1; i < len(ids); i++ {
		written := s.open(ids[i], i).token()
		lost.Steal()
		orders.list(written).shows(ids[:i+1]...)
	}
	// Two buckets fetch as a rule. All four do if the write is the first bucket's, which then has it without asking.
	s.expect(len(fetches) < 3*(len(ids)-1), "%d fetches for %d tokens", len(fetches), len(ids)-1)
}

func TestACrowdGetsRelaysAtOnceAndKeepsThemWhileItsLaneIsFull(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	s.openMany(1)
	orders.bucket(doc(`"merchant":1`), 0).Load = 1
	var last *call
	for range 30 {
		for range 100 {
			last = orders.list()
		}
		s.Run(time.Millisecond)
	}
	s.expect(last.succeeds().reply.GetQuery().Relays == 3, "a crowd has no relays after 30 ms")
	s.Run(2 * time.Second)
	s.expect(orders.list().succeeds().reply.GetQuery().Relays == 3, "a full lane has given up its relays")
}

func TestQueriesWhoseTokensAllWaitTakeOnlySoManyPlacesAtTheirShard(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	s.Hold(changes)
	written, relay := s.open("ann", 1).token(), orders.bucket(doc(`"merchant":1`), 1)
	var pages []*call
	for range 500 {
		pages = append(pages, orders.queryAt(relay, &api.QueryRequest{Tokens: []string{written}}))
	}
	s.Run(6 * tick)
	waiting := slices.DeleteFunc(pages, func(page *call) bool { return page.reply != nil })
	s.expect(len(waiting) >= 100 && len(waiting) <= 130, "%d queries wait", len(waiting))
}

func TestASlowPageOfASpreadValueIsNotMadeAgainForEachTokenThatSharesIt(t *testing.T) {
	s, orders := spreadOverFour(t)
	written := s.open("ann", 1).token()
	orders.bucket(doc(`"merchant":1`), 0).Load = 1
	for range 3000 { // A crowd gets the value relays, and from then on queries with tokens share their pages.
		orders.list()
		s.Run(10 * time.Microsecond)
	}
	s.Run(3 * tick)
	reads := s.Hold(sent(bucketRead))
	var pages []*call
	for range 100 {
		pages = append(pages, orders.query(&api.QueryRequest{Tokens: []string{written}}))
	}
	s.Run(moment)
	before := reads.Count()
	s.Run(10 * tick)
	s.expect(reads.Count() == before && before == 2*3, "%d reads at first, and %d after half a second", before, reads.Count())
	reads.Release()
	for _, page := range pages {
		page.shows("ann")
	}
}

func TestARelayGoesOnSharingPagesWithTokensWhileAllAreSlow(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	written, relay := s.open("ann", 1).token(), orders.bucket(doc(`"merchant":1`), 1)
	calls := 0
	for round := range 3 {
		answers := s.Hold(answered(relayed))
		for range 100 {
			orders.queryAt(relay, &api.QueryRequest{Tokens: []string{written}})
		}
		if s.Run(4 * tick); round > 0 {
			calls += answers.Count()
		}
		answers.Release()
		s.Run(moment)
	}
	s.expect(calls == 4, "once it knew that pages take 200 ms, the relay made %d calls for two bursts of queries", calls)
}

func TestARelayAsksAShardThatDoesNotAnswerEverMoreSeldom(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	relay, answers := orders.bucket(doc(`"merchant":1`), 1), s.Hold(answered(relayed))
	for range 4000 {
		orders.queryAt(relay, &api.QueryRequest{})
		s.Run(250 * time.Microsecond)
	}
	s.expect(answers.Count() <= 20, "%d calls in a second", answers.Count())
}

func TestFullPagesWaitForTheRowsOfEarlierOnesButPlainPagesDoNot(t *testing.T) {
	s := begin(t)
	ids := s.neighbours("ann", 20)
	for i, id := range ids {
		s.open(id, i).succeeds()
	}
	orders := s.ready(openOrders())
	s.Run(3 * tick)
	orders.shard().Gate().Limit = 2 * len(ids)
	checks := s.Hold(sent(check))
	var pages []*call
	for i := range uint32(30) {
		pages = append(pages, orders.query(&api.QueryRequest{Full: true, Limit: 20 + i}))
	}
	s.Run(tick)
	s.expect(checks.Count() == 2, "%d pages are reading their rows", checks.Count())
	plain := orders.list()
	s.Run(moment)
	plain.succeedsAtOnce().shows(ids...)
	checks.Release()
	for _, page := range pages {
		page.shows(ids...)
	}
}
