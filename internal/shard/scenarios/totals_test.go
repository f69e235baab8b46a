package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func withTotals(def *api.IndexDefinition) *api.IndexDefinition {
	def.Totals = &api.Totals{Sum: []string{"worth"}}
	return def
}

// eitherWay runs a test on an index that keeps totals, and on one that only holds the field.
func eitherWay(t *testing.T, def func() *api.IndexDefinition, test func(*scenario, build)) {
	included := def()
	included.Include = []string{"worth"}
	for name, def := range map[string]*api.IndexDefinition{"kept": withTotals(def()), "read": included} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			test(s, s.ready(def))
		})
	}
}

func (s *scenario) openWorth(id, worth string) *call {
	return s.put(id, `"merchant":1,"open":true,"at":1,"worth":%s`, worth)
}

func (s *scenario) openAllWorth(orders int, worth string) {
	for i := range orders {
		s.openWorth(fmt.Sprint(i), worth).succeeds()
	}
}

func (x build) total(tokens ...string) *call {
	return x.query(&api.QueryRequest{Count: true, Total: true, Sum: []string{"worth"}, Tokens: tokens})
}

func (c *call) totals(count uint64, worth string) *call {
	c.t.Helper()
	got := c.succeeds().reply.GetQuery()
	c.expect(got.Count == count && strings.Join(got.Sums, " ") == worth && !got.StoppedEarly, "got %v, want %d worth %s", got, count, worth)
	return c
}

func TestATotalFollowsEveryKindOfWriteExactly(t *testing.T) {
	eitherWay(t, openOrders, func(s *scenario, orders build) {
		orders.total().totals(0, "0")
		orders.total(s.openWorth("ann", "0.1").token(), s.openWorth("bob", "0.2").token()).totals(2, "0.3")
		orders.total(s.openWorth("cat", `"text"`).token(), s.open("dan", 1).token()).totals(4, "0.3")
		orders.total(s.openWorth("cat", "1e40").token()).totals(4, "1"+strings.Repeat("0", 40)+".3")
		s.Run(time.Second)
		orders.shard().FailOver()
		orders.total(s.put("ann", `"merchant":1,"open":true,"at":9,"worth":-7`).token(), s.delete("cat").token()).totals(3, "-6.8")
		s.put("ann", `"merchant":2,"open":true,"at":9,"worth":-7`).succeeds()
		s.closeOrder("bob").succeeds()
		orders.total().totals(1, "0")
		orders.rebuild().finish().total().totals(1, "0")
	})
}

func TestAKeptTotalReadsNoEntryAndAValueWithoutEntriesKeepsNothing(t *testing.T) {
	s := begin(t)
	s.openAllWorth(1500, "1.5")
	orders := s.ready(withTotals(openOrders()))
	s.scanned = 0
	checks := s.Hold(sent(check))
	orders.total().totals(1500, "2250").succeedsAtOnce()
	orders.shard().FailOver()
	orders.total().totals(1500, "2250")
	s.expect(s.scanned < 1000 && checks.Count() == 0, "the totals have scanned %d bytes", s.scanned)
	for i := range 1500 {
		s.delete(fmt.Sprint(i)).succeeds()
	}
	s.Run(time.Second)
	s.expect(orders.shard().Stored('s') == 0, "the value still has totals")
}

func TestATotalHasNoOrderWhoseCloseHasYetToArrive(t *testing.T) {
	eitherWay(t, openOrders, func(s *scenario, orders build) {
		orders.total(s.openWorth("ann", "1").token(), s.openWorth("bob", "2").token()).totals(2, "3")
		feeds := s.holdFeeds()
		s.transact("bob", 1, putOf("bob", `"open":false`)).succeeds() // A transaction marks first, and needs no push.
		total := orders.total()
		s.Run(moment)
		feeds.Release()
		total.totals(1, "1")
	})
}

func TestALargeKeptTotalWaitsForASourceWhoseLeaseHasRunOut(t *testing.T) {
	s := begin(t)
	s.openAllWorth(1100, "1")
	orders := s.ready(withTotals(openOrders()))
	cut := s.Hold(of(orders.shard(), func(step *shardtest.Step) bool { return changes(step) || sent(intent)(step) }))
	s.closeOrder("7").succeeds()
	orders.total().gets(api.Error_UNAVAILABLE)
	total := orders.total().waits(time.Second)
	cut.Steal()
	total.totals(1099, "1099")
}

func TestASmallKeptTotalNeedsOnlyTheSourcesOfItsRows(t *testing.T) {
	s := begin(t)
	orders := s.ready(withTotals(openOrders()))
	orders.total(s.openWorth("ann", "1").token()).totals(1, "1")
	s.home("bob").Crash()
	s.Run(3 * time.Second)
	orders.total().totals(1, "1")
}

func TestATotalHasNoOrderThatATransactionHasClosedElsewhere(t *testing.T) {
	s := begin(t)
	orders := s.ready(withTotals(openOrders()))
	orders.total(s.openWorth("ann", "1").token(), s.openWorth("bob", "2").token()).totals(2, "3")
	held := s.Hold(sent(resolution))
	s.transact("ann", 1, putOf("ann", `"open":false`), putOf("bob", `"open":false`))
	held.Await()
	total := orders.total().waits(time.Second)
	held.Release()
	total.totals(0, "0")
}

// The first bucket counts them, they return into others, and then those count.
func TestATotalHasAnOrderOnceThatReturnsIntoAnotherBucketBetweenTheirCounts(t *testing.T) {
	eitherWay(t, fourShards, func(s *scenario, orders build) {
		s.openAllWorth(200, "2")
		orders.spread(4).succeeds()
		s.Run(time.Second)
		counting := s.Hold(sent(func(r *wire.Request) bool { return r.GetBucket().GetWatch() != 0 }))
		total := orders.total()
		counting.Await()
		s.Run(50 * time.Millisecond)
		for i := range 20 {
			s.closeOrder(fmt.Sprint(i)).succeeds()
			s.openWorth(fmt.Sprint(i), "3").succeeds()
			s.put(fmt.Sprint(i), `"merchant":1,"open":true,"at":2,"worth":5`).succeeds()
		}
		s.Run(100 * time.Millisecond)
		counting.Release()
		total.totals(200, "400")
		orders.total().totals(200, "460")
	})
}

// The first bucket still has their entries, and a check would find each open.
func TestATotalHasAnOrderOnceThatHasReturnedIntoAnotherBucketUnknownToTheFirst(t *testing.T) {
	eitherWay(t, fourShards, func(s *scenario, orders build) {
		s.openAllWorth(40, "2")
		orders.spread(4).succeeds()
		s.Run(time.Second)
		first := orders.bucket(doc(`"merchant":1`), 0)
		cut := s.Hold(of(first, func(step *shardtest.Step) bool { return changes(step) || sent(intent)(step) }))
		for i := range 20 {
			s.closeOrder(fmt.Sprint(i)).succeeds()
			s.openWorth(fmt.Sprint(i), "2").succeeds()
		}
		s.Run(time.Second)
		if orders.Definition.Totals == nil {
			orders.query(&api.QueryRequest{Count: true, Total: true}).totals(40, "") // Digests need no waiting.
		}
		total := orders.total().waits(time.Second)
		cut.Steal()
		got := total.succeeds().reply.GetQuery()
		s.expect(got.Count >= 20 && got.Count <= 40 && got.Sums[0] == fmt.Sprint(2*got.Count), "the total is %v", got)
		orders.total().totals(40, "80")
	})
}

// inspectAmid walks over the index's entries as `index verify` does, and returns the number of values whose totals were wrong.
func (x build) inspectAmid(between func()) (wrong int) {
	for from := []byte{}; from != nil; between() {
		piece := x.submit(x.shard(), &wire.Request{Op: &wire.Request_Inspect{Inspect: &wire.Inspect{From: from}}}).succeeds().reply.GetInspect()
		from, wrong = piece.Next, wrong+len(piece.WrongTotals)
	}
	return wrong
}

func TestVerifyingFindsTheTotalsOfLargeValuesRightAmidWritesAndFailovers(t *testing.T) {
	s, rng := begin(t), rand.New(rand.NewPCG(1, 2))
	orders := s.ready(withTotals(openOrders()))
	write := func(id int) {
		s.put(fmt.Sprint(id), `"merchant":%d,"open":%t,"at":%d,"worth":0.%d`, rng.IntN(5)/3, rng.IntN(9) > 0, rng.IntN(99), rng.IntN(99)).succeeds()
	}
	for id := range 3000 {
		write(id)
	}
	pieces := 0
	wrong := orders.inspectAmid(func() {
		for range 100 {
			write(rng.IntN(3000))
		}
		if pieces++; pieces == 2 {
			orders.shard().FailOver()
		}
	})
	s.expect(wrong == 0 && pieces > 5, "%d values were wrong in %d pieces", wrong, pieces)
}

func TestTotalsAreRightWhicheverOfAChunkAndAChangeComesFirst(t *testing.T) {
	for name, late := range map[string]steps{"the chunk": sent(func(r *wire.Request) bool { return r.GetChunk() != nil }), "the change": changes} {
		t.Run(name+" is late", func(t *testing.T) {
			s := begin(t)
			s.openAllWorth(30, "1")
			held := s.Hold(late)
			orders := s.startBuild(withTotals(openOrders()))
			s.Run(tick)
			s.openWorth("new", "100").succeeds().openWorth("1", "10").succeeds()
			s.Run(tick)
			held.Release()
			orders.finish().total().totals(31, "139")
		})
	}
}

func TestATotalHasAnOrderOnceThatASourceAtFormat5ReturnsIntoAnotherBucket(t *testing.T) {
	eitherWay(t, fourShards, func(s *scenario, orders build) {
		s.openAllWorth(200, "2")
		orders.spread(4).succeeds()
		s.Run(time.Second)
		for _, id := range words("ann bob cat") {
			s.keepAtFormat5(s.home(id))
		}
		counting := s.Hold(sent(func(r *wire.Request) bool { return r.GetBucket().GetWatch() != 0 }))
		total := orders.total()
		counting.Await()
		s.Run(50 * time.Millisecond)
		for i := range 20 {
			s.closeOrder(fmt.Sprint(i)).succeeds()
			s.openWorth(fmt.Sprint(i), "2").succeeds()
		}
		s.Run(100 * time.Millisecond)
		counting.Release()
		if total.code() != api.Error_UNAVAILABLE {
			total.totals(200, "400")
		}
		orders.total().totals(200, "400")
	})
}

func TestASumRefusesARecordWithTwoValuesAtItsPath(t *testing.T) {
	const both = `"merchant":1,"open":true,"at":1,"n.x":1,"n":{"x":2}`
	s, kept, read := begin(t), openOrders(), openOrders()
	kept.Totals, read.Include = &api.Totals{Sum: []string{"n.x"}}, []string{"n.x"}
	orders := s.ready(read)
	tokens := []string{s.put("ann", both).token()}
	for _, total := range []bool{true, false} {
		orders.query(&api.QueryRequest{Count: true, Total: total, Sum: []string{"n.x"}, Tokens: tokens}).gets(api.Error_INVALID)
	}
	s.delete("ann").succeeds()
	s.ready(kept)
	s.put("ann", both).gets(api.Error_INVALID)
}

// Each entry of a list would otherwise carry the number as it was spelled, so one delete could make a commit of many megabytes.
func TestALongSpellingOfASummedNumberIsNotCopiedIntoADelete(t *testing.T) {
	s := begin(t)
	orders := s.ready(withTotals(openOrders()))
	long := "1." + strings.Repeat("0", 10_000)
	s.openWorth("short", "2").succeeds()
	s.openWorth("long", long).succeeds()

	commit := s.Hold(commits(s.home("long")))
	deleting := s.delete("long")
	if size := len(commit.Await().Command); size > len(long)/10 {
		t.Errorf("the delete's command has %d bytes", size)
	}
	commit.Release()
	orders.total(deleting.token()).totals(1, "2")
}

// abandonTotals leaves watches of merchant 1 at its first bucket, as its totals do while another bucket is down.
func (x build) abandonTotals(n int) {
	first := x.bucket(doc(`"merchant":1`), 0)
	for range n {
		opens := &wire.Bucket{Opens: true, Query: &api.QueryRequest{Match: doc(`"merchant":1`), Count: true, Total: true}}
		x.submit(first, &wire.Request{Op: &wire.Request_Bucket{Bucket: opens}}).code()
	}
}

func TestAbandonedTotalsCostNoOtherTotalItsWatch(t *testing.T) {
	for name, c := range map[string]struct{ before, after int }{"many watches": {5000, 0}, "many entrants": {2000, 200}} {
		t.Run(name, func(t *testing.T) {
			eitherWay(t, fourShards, func(s *scenario, orders build) {
				s.openAllWorth(20, "2")
				orders.spread(4).succeeds()
				s.Run(time.Second)
				orders.abandonTotals(c.before)
				opening := s.Hold(answered(func(r *wire.Request) bool { return r.GetBucket().GetOpens() }))
				total := orders.total()
				s.Run(moment)
				for i := range c.after {
					s.openWorth(fmt.Sprint("new", i), "3").succeeds()
				}
				s.Run(tick)
				opening.Release()
				total.totals(20, "40")
			})
		})
	}
}

// Each stretch takes 30 ms, so 13 totals of four fit into the time for which the others wait.
func TestLongTotalsTakeTurnsAndTheExcessIsRefused(t *testing.T) {
	s := begin(t)
	s.openAllWorth(3500, "2")
	for i := range 1500 {
		s.put(fmt.Sprint("other", i), `"merchant":2,"open":true,"at":1`).succeeds()
	}
	def := openOrders()
	def.Include = []string{"worth"}
	orders := s.ready(def)
	orders.shard().Busy = 30 * time.Millisecond
	var totals []*call
	for range 100 {
		totals = append(totals, orders.total())
	}
	other := orders.query(&api.QueryRequest{Count: true, Total: true, Match: doc(`"merchant":2`)})
	s.Run(150 * time.Millisecond)
	other.succeedsAtOnce().totals(1500, "")

	s.Run(timeout / 3)
	counted := slices.IndexFunc(totals, func(c *call) bool { return c.code() != ok })
	s.expect(counted >= 10 && counted <= 15, "the first %d are counted", counted)
	for _, c := range totals[:counted] {
		c.totals(3500, "7000")
	}
	for _, c := range totals[counted:] {
		c.gets(api.Error_OVERLOADED)
	}
	orders.total().totals(3500, "7000")
}

func TestALongTotalThatWaitsForARecordKeepsNoOtherFromItsTurn(t *testing.T) {
	s := begin(t)
	s.openAllWorth(2500, "2")
	s.put("bob", `"merchant":1,"open":true,"at":5,"worth":2`).succeeds()
	orders := s.ready(openOrders())
	undecided := s.Hold(commits(s.home("ann")))
	s.transact("ann", 1, addOne("ann"), addOne("bob"))
	undecided.Await()
	waiting := orders.total().waits(tick) // Its sum is read from the records.
	count := orders.query(&api.QueryRequest{Count: true, Total: true})
	s.Run(3 * tick)
	count.succeedsAtOnce().totals(2501, "")
	undecided.Release()
	waiting.totals(2501, "5002")
}

// Its caller counts the table instead. A refusal would only have it try again, for ever.
func TestATotalThatIsTooLargeForItsTimeSaysSoBesideAShortOne(t *testing.T) {
	s := begin(t)
	s.openAllWorth(12_000, "2")
	for i := range 1500 {
		s.put(fmt.Sprint("other", i), `"merchant":2,"open":true,"at":1`).succeeds()
	}
	orders := s.ready(openOrders())
	orders.shard().Busy = 50 * time.Millisecond
	large, q := &call{scenario: s}, &api.QueryRequest{Count: true, Total: true, Match: doc(`"merchant":1`)}
	orders.shard().Submit(&wire.Request{Op: &wire.Request_Query{Query: q}}, 600*time.Millisecond, func(reply *wire.Reply) { large.reply = reply })
	orders.query(&api.QueryRequest{Count: true, Total: true, Match: doc(`"merchant":2`)}).totals(1500, "")
	s.expect(large.succeeds().reply.GetQuery().StoppedEarly, "it has ended in time")
}

func TestAShortTotalWaitsForNoLongOnes(t *testing.T) {
	s := begin(t)
	for i := range 6000 {
		s.open(fmt.Sprint(i), i).succeeds()
	}
	orders := s.ready(openOrders())
	orders.shard().Busy = 20 * time.Millisecond
	from := func(at int) *api.QueryRequest {
		return &api.QueryRequest{Count: true, Total: true, Lower: &api.Bound{Fields: doc(`"at":%d`, at)}}
	}
	for at := range 4 {
		sum := from(at)
		sum.Sum = []string{"worth"} // It is read from the records, in many rounds.
		orders.query(sum)
	}
	s.Run(1500 * time.Millisecond)
	short := orders.query(from(4500))
	s.Run(100 * time.Millisecond)
	short.succeedsAtOnce().totals(1500, "")
}

func TestAMiddlingTotalEndsBesideFourLongOnes(t *testing.T) {
	s := begin(t)
	for i := range 20_000 {
		s.open(fmt.Sprint(i), i).succeeds()
	}
	orders := s.ready(openOrders())
	orders.shard().Busy = 20 * time.Millisecond
	sumFrom := func(at int) *api.QueryRequest {
		return &api.QueryRequest{Count: true, Total: true, Sum: []string{"worth"}, Lower: &api.Bound{Fields: doc(`"at":%d`, at)}}
	}
	for at := range 4 {
		orders.query(sumFrom(at))
	}
	s.Run(1500 * time.Millisecond)
	middling := orders.query(sumFrom(15_000)).succeeds().reply.GetQuery()
	s.expect(middling.Count == 5000 && !middling.StoppedEarly, "it has not counted all")
}
