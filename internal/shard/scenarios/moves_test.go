package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/index/query"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// queryAmidMoves gives some of the orders other places whenever the query waits for its checks.
func (x build) queryAmidMoves(q *api.QueryRequest, ids []string, rng *rand.Rand) *call {
	checks := x.Hold(sent(check))
	for page := x.query(q); ; {
		x.Run(time.Millisecond)
		if page.reply != nil {
			checks.Release()
			return page
		}
		for range 10 {
			x.open(ids[rng.IntN(len(ids))], rng.IntN(len(ids))).succeeds()
		}
		steps := checks.Steal()
		checks = x.Hold(sent(check))
		for _, step := range steps {
			step.Take()
		}
	}
}

func TestOneReplyHasEachOrderThatAlwaysMatchedOnce(t *testing.T) {
	isOpen := []*api.Condition{{Field: "open", Value: record.Bool(true)}}
	for seed, c := range []struct{ rows, width int }{{5, 1}, {200, 1}, {900, 1}, {900, 4}, {2500, 1}, {5000, 4}} {
		t.Run(fmt.Sprint(c.rows, " rows in ", c.width), func(t *testing.T) {
			s, rng := begin(t), rand.New(rand.NewPCG(uint64(seed), 0))
			orders := s.ready(fourShards())
			if c.width > 1 {
				orders.spread(4).succeeds()
				s.Run(time.Second)
			}
			var ids []string
			for i := range c.rows {
				ids = append(ids, fmt.Sprintf("%04d", i))
				s.open(ids[i], i).succeeds()
			}
			s.Run(time.Second)
			for _, q := range []*api.QueryRequest{{Full: true}, {Filter: isOpen, Descending: true}, {}} {
				if q.Limit = 1000; c.rows < 1000 {
					got := slices.Sorted(slices.Values(orders.queryAmidMoves(q.CloneVT(), ids, rng).ids()))
					s.expect(slices.Equal(got, ids), "the page has %d of %d rows", len(got), len(ids))
				}
				q.Count, q.Total = true, true
				got := orders.queryAmidMoves(q, ids, rng).succeeds().reply.GetQuery()
				s.expect(int(got.Count) == c.rows && got.Cursor == "", "the total is %v, of %d rows", got, c.rows)
			}
		})
	}
}

func TestATotalCountsAnOrderOnceThatReturnsIntoAnotherBucket(t *testing.T) {
	const rows = 200
	s := begin(t)
	orders := s.ready(fourShards())
	for i := range rows {
		s.open(fmt.Sprint(i), i).succeeds()
	}
	orders.spread(4).succeeds()
	s.Run(time.Second)
	others := s.Hold(sent(bucketRead))
	total := orders.query(&api.QueryRequest{Count: true, Total: true})
	s.Run(50 * time.Millisecond)
	for i := range 20 {
		s.closeOrder(fmt.Sprint(i)).succeeds()
		s.open(fmt.Sprint(i), i).succeeds()
	}
	s.Run(100 * time.Millisecond)
	others.Release()
	got := total.succeeds().reply.GetQuery()
	s.expect(got.Count >= rows-20 && got.Count <= rows, "the total is %v, of %d rows", got, rows)
}

// The first reading ends before Bob's order, and none of its rows passes the filter. So the page needs a second one.
func TestASecondReadingFindsARowThatHasMovedIntoTheFirstOnesRange(t *testing.T) {
	const others, gift = 600, `"merchant":1,"open":true,"at":%d,"note":"gift"`
	for c := range 4 {
		descending, withToken := c%2 == 1, c >= 2
		t.Run(fmt.Sprintf("descending: %t, with a token: %t", descending, withToken), func(t *testing.T) {
			s := begin(t)
			orders := s.ready(openOrders())
			for i := range others {
				s.open(fmt.Sprint(i), 1+i).succeeds()
			}
			from, to := others+1, 0
			if descending {
				from, to = to, from
			}
			q := &api.QueryRequest{Limit: 1, Descending: descending, Filter: []*api.Condition{{Field: "note", Value: record.Text("gift")}}}
			if written := s.put("bob", gift, from).succeeds().token(); withToken {
				q.Tokens = []string{written}
			}
			s.Run(time.Second)

			checking := s.Hold(sent(check))
			page := orders.query(q)
			checking.Await()
			s.put("bob", gift, to).succeedsAtOnce()
			checking.Release()
			page.shows("bob")
		})
	}
}

func TestATotalThatHasNoTimeSaysSo(t *testing.T) {
	s := begin(t)
	s.openWithDisputes(300, func(int) int { return 0 }, 1)
	orders := s.ready(openOrders())
	checks := s.Hold(sent(check))
	total := orders.query(&api.QueryRequest{Filter: disputed, Count: true, Total: true})
	s.Run(timeout * 7 / 8)
	checks.Release()
	got := total.succeeds().reply.GetQuery()
	s.expect(got.StoppedEarly && got.Count == 0 && got.Cursor == "", "the total is %v", got)
}

func TestALargeRowAfterSmallOnesIsCheckedInTheMemoryOfAFewPages(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	for i := range 100 {
		s.put(fmt.Sprint(i), `"merchant":1,"open":true,"at":%d,"note":%q`, i, strings.Repeat("x", 390_000*(i/99))).succeeds()
	}
	s.Run(time.Second)
	orders.shard().Memory = quota.NewPool(2 * query.MaxPageBytes)
	s.expect(len(orders.query(&api.QueryRequest{Full: true}).ids()) == 100, "the page is short")
}

func TestAPageThatLooksBackHasARecordThatHasLeftForAnotherValue(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	for at, id := range words("ann bob cat") {
		s.open(id, at).succeeds()
	}
	s.Run(3 * time.Second)
	s.put("ann", `"merchant":2,"open":true,"at":9`).succeeds()
	s.closeOrder("bob").succeeds()
	lookBack := func(ms uint32, want string) (forgottenMs uint32) {
		t.Helper()
		page := orders.query(&api.QueryRequest{LookBackMs: ms})
		s.expect(slices.Equal(page.ids(), words(want)), "looking back %d ms gives %v", ms, page.ids())
		return page.reply.GetQuery().ForgottenMs
	}
	lookBack(2000, "ann cat")
	s.Run(time.Second)
	s.expect(lookBack(2000, "ann cat") == 0 && lookBack(500, "cat") == 0, "the leader has forgotten")
	orders.bucket(doc(`"merchant":1`), 0).FailOver()
	s.expect(lookBack(2000, "cat") >= 1000, "a new leader claims to remember")
}

func TestAScanOfAUniqueIndexLooksBackBeforeAMoveIsLogged(t *testing.T) {
	s, emails := annSignedUp(t)
	undecided := s.Hold(commits(s.home("ann")))
	move := s.signUp("ann", "b@x")
	undecided.Await()
	s.Hold(commits(emails.shard()))
	undecided.Release()
	move.succeeds()
	s.Run(100 * time.Millisecond)
	page := s.submit(emails.shard(), &wire.Request{Op: &wire.Request_Query{Query: &api.QueryRequest{Match: doc(`"email":"a@x"`), LookBackMs: 5000}}})
	s.expect(len(page.succeeds().reply.GetQuery().Records) == 1, "the page lacks the record that has left: %v", page.reply)
}

func TestAPageSaysThatLongKeysHaveOutrunItsMemoryOfMoves(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.Run(time.Minute)
	for i := range 2400 {
		s.put("ann", `"merchant":%d,"open":true,"at":"%04000d"`, 1+i%2, i).succeeds()
		if i == 10 || i == 2399 {
			page := orders.query(&api.QueryRequest{LookBackMs: 50_000}).succeeds().reply.GetQuery()
			s.expect(page.ForgottenMs > 0 == (i > 10), "after %d moves it has forgotten %d ms", i, page.ForgottenMs)
		}
	}
}
