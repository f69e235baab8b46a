package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func TestTheWorkForEveryKindOfRequestWaitsForItsTurn(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.open("ann", 1).succeeds()
	s.Run(time.Second)
	s.home("ann").Busy, orders.shard().Busy = 2*tick, 2*tick
	for _, ask := range []func() *call{
		func() *call { return s.get("ann") },
		func() *call {
			return s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{}}})
		},
		func() *call { return orders.list() },
		func() *call { return s.open("ann", 2) },
	} {
		ask().waits(tick).succeeds()
	}
}

func TestALaterStepOfARequestWaitsForAnotherTurn(t *testing.T) {
	s := begin(t)
	emails := s.ready(uniqueHints("email"))
	s.write("ann", try(putOf("ann", `"email":"a"`), false)).succeeds()
	s.Run(time.Second)
	emails.shard().Busy = 2 * tick
	emails.lookUp("a").waits(tick).shows("ann")
	s.home("ann").Busy = 2 * tick
	s.write("ann", try(putOf("ann", `"email":"a"`), true)).waits(3 * tick).succeeds()
}

// Otherwise they would take the places and the time of the cluster's own calls.
func TestAPagesChecksAreMadeForItsAccount(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.open("ann", 1).succeeds()
	s.Run(time.Second)
	checks := s.Hold(func(step *shardtest.Step) bool { return sent(check)(step) && step.Request.Account == 7 })
	s.submit(orders.shard(), &wire.Request{Account: 7, Op: &wire.Request_Query{Query: &api.QueryRequest{Match: doc(`"merchant":1`), Full: true}}})
	checks.Await()
}

func TestASpreadValuesPageIsChargedForItsCallsAndSendsFewCopiesOfALargeQuery(t *testing.T) {
	const width, room = 40, 4 << 20
	s := begin(t)
	def := openOrders()
	def.Shards = width
	orders := s.ready(def)
	orders.spread(width).succeeds()
	s.open("ann", 1).succeeds()
	s.Run(time.Second)
	orders.bucket(doc(`"merchant":1`), 0).Memory = quota.NewPool(room)
	for _, bytes := range []int{1, 300_000} {
		asked := s.Hold(sent(bucketRead))
		var pages []*call
		for i := range 100 {
			filter := &api.Condition{Field: "note", Op: api.Condition_NE, Value: record.Text(strings.Repeat("x", bytes+i))}
			pages = append(pages, orders.query(&api.QueryRequest{Filter: []*api.Condition{filter}}))
		}
		s.Run(tick)
		s.expect(asked.Count()*(bytes+4<<10) <= room, "%d calls with %d bytes are under way", asked.Count(), bytes)
		asked.Release()
		pages[0].succeeds()
		pages[99].gets(api.Error_OVERLOADED)
		s.Run(time.Second)
	}
}

func TestAPageIsChargedForItsKeys(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	for i := range 100 {
		s.put(fmt.Sprint(i), `"merchant":1,"open":true,"at":%q`, strings.Repeat("x", 1000)).succeeds()
	}
	s.Run(time.Second)
	orders.shard().Memory = quota.NewPool(64 << 20)
	s.Hold(barriers(orders.shard()))
	orders.query(&api.QueryRequest{Limit: 100}).waits(moment)
	s.expect(orders.shard().Memory.Used() >= 200_000, "%d bytes are charged", orders.shard().Memory.Used())
}

// Their answers are charged where they arrive, so a few such pages at once would each be refused one.
func TestFewBucketsAreAskedAtOnceWhenTheirRowsHaveProvedLarge(t *testing.T) {
	const width = 80
	s := begin(t)
	def := openOrders()
	def.Shards = width
	orders := s.ready(def)
	orders.spread(width).succeeds()
	s.Run(time.Second)
	for i := range width {
		s.put(fmt.Sprint(i), `"merchant":1,"open":true,"at":%d,"note":%q`, i, strings.Repeat("x", 300_000)).succeeds()
	}
	s.Run(time.Second)
	var rounds []int
	for page := orders.list(); page.reply == nil; {
		held := s.Hold(answered(bucketRead))
		s.Run(moment)
		answers := held.Steal()
		rounds = append(rounds, len(answers))
		slices.SortStableFunc(answers, func(a, b *shardtest.Step) int { return b.Reply.SizeVT() - a.Reply.SizeVT() })
		takeAll(answers)
	}
	s.expect(rounds[0] <= 32 && slices.Max(rounds[1:]) <= 16, "so many buckets answered at once: %v", rounds)
}
