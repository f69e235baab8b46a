package scenarios

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/index/query"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

var disputed = []*api.Condition{{Field: "disputed", Value: record.Bool(true)}}

// cost is what one page has asked of the base shards.
type cost struct{ calls, rows int }

// walk follows a query's cursors to the end, and returns its rows, and the most that any page has cost.
func (x build) walk(q *api.QueryRequest) (ids []string, most cost) {
	x.t.Helper()
	var page cost
	counted := map[*shardtest.Step]bool{}
	x.Hold(func(step *shardtest.Step) bool {
		if sent(check)(step) && !counted[step] {
			counted[step], page = true, cost{page.calls + 1, page.rows + len(step.Request.GetRead().Keys)}
		}
		return false
	})
	for q = q.CloneVT(); ; page = (cost{}) {
		c := x.query(q)
		ids = append(ids, c.ids()...)
		most = cost{max(most.calls, page.calls), max(most.rows, page.rows)}
		reply := c.reply.GetQuery()
		if reply.Cursor == "" {
			x.expect(!reply.StoppedEarly, "the last page stopped early")
			return ids, most
		}
		x.expect(reply.Cursor != q.Cursor, "a page got no further")
		size := len(slices.Concat(reply.Records...))
		x.expect(reply.StoppedEarly == (len(reply.Records) < int(q.Limit) && size < query.MaxPageBytes), "a page of %d rows and %d bytes has stopped_early %v", len(reply.Records), size, reply.StoppedEarly)
		q.Cursor = reply.Cursor
	}
}

// openWithDisputes makes orders on one shard, of which the chosen are disputed, and returns the ids of those.
func (s *scenario) openWithDisputes(n int, body func(i int) int, chosen ...int) (ids []string) {
	for i, id := range s.neighbours("ann", n) {
		s.put(id, `"merchant":1,"open":true,"at":%d,"disputed":%v,"body":%q`, i, slices.Contains(chosen, i), strings.Repeat("x", body(i))).succeeds()
		if slices.Contains(chosen, i) {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestAFilterThatFewRowsPassIsAnsweredInPagesOfBoundedWork(t *testing.T) {
	const limit = query.DefaultMaxChecked
	for name, c := range map[string]struct {
		rows   int
		body   func(i int) int
		chosen []int
		most   cost
	}{
		"many rows": {limit + 300, func(int) int { return 0 }, []int{limit - 1, limit, limit + 299}, cost{math.MaxInt, limit}},
		// The first 50 are asked for only to learn their size.
		"large rows": {70, func(int) int { return 390_000 }, []int{0, 69}, cost{math.MaxInt, 50 + 54}},
		// Each round then has room for only a few.
		"one large row": {600, func(i int) int { return 390_000 * (1 - min(i, 1)) }, []int{1, 599}, cost{65, math.MaxInt}},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			want := s.openWithDisputes(c.rows, c.body, c.chosen...)
			orders := s.ready(openOrders())
			got, most := orders.walk(&api.QueryRequest{Filter: disputed, Limit: 50})
			s.expect(slices.Equal(got, want), "found %q, want %q", got, want)
			s.expect(most.calls <= c.most.calls && most.rows <= c.most.rows, "a page cost %+v", most)

			got, _ = orders.walk(&api.QueryRequest{Filter: disputed, Limit: 50, Descending: true})
			slices.Reverse(got)
			s.expect(slices.Equal(got, want), "downwards found %q, want %q", got, want)
		})
	}
}

func TestALongStretchOfStaleRowsIsPassedInSeveralPages(t *testing.T) {
	s := begin(t, func(s *scenario) { s.indexOptions.MaxChecked = 4 })
	def, ids := openOrders(), s.neighbours("ann", 12)
	def.CheckOnRead = true
	s.openAll(ids)
	orders := s.ready(def)
	s.Hold(changes)
	for _, id := range ids[:10] {
		s.closeOrder(id).succeeds()
	}
	got, most := orders.walk(&api.QueryRequest{Limit: 1})
	s.expect(slices.Equal(got, ids[10:]) && most.rows <= 4, "found %q, and a page cost %+v", got, most)
}

func TestASpreadValuesPageStopsWhereItsFirstPartDoes(t *testing.T) {
	s := begin(t, func(s *scenario) { s.indexOptions.MaxChecked = 5 })
	orders := s.ready(fourShards())
	orders.spread(4).succeeds()
	s.Run(time.Second)
	want := s.openWithDisputes(100, func(int) int { return 0 }, 3, 40, 41, 42, 99)
	s.Run(time.Second)
	got, most := orders.walk(&api.QueryRequest{Filter: disputed, Limit: 2})
	s.expect(slices.Equal(got, want) && most.rows <= 4*5, "found %q, and a page cost %+v", got, most)
}

// Even one row from each bucket is more than the first may hold.
func TestASpreadValueOfLargeRowsIsReadInTheMemoryOfAFewPages(t *testing.T) {
	const width = 48
	s := begin(t)
	def := openOrders()
	def.Shards = width
	orders := s.ready(def)
	orders.spread(width).succeeds()
	s.Run(time.Second)
	var want []string
	for i := range 60 {
		want = append(want, fmt.Sprint(i))
		s.put(want[i], `"merchant":1,"open":true,"at":%d,"note":%q`, i, strings.Repeat("x", 300_000)).succeeds()
	}
	s.Run(time.Second)
	orders.bucket(doc(`"merchant":1`), 0).Memory = quota.NewPool(5 * query.MaxPageBytes)
	for _, full := range []bool{false, true} {
		got, _ := orders.walk(&api.QueryRequest{Limit: 100, Full: full})
		s.expect(slices.Equal(got, want), "found %q", got)
	}
}

func TestTheBucketsOfASpreadValueShareAPagesSize(t *testing.T) {
	const width = 16
	s := begin(t)
	def := openOrders()
	def.Shards = width
	orders := s.ready(def)
	orders.spread(width).succeeds()
	s.Run(time.Second)
	for i := range 250 {
		s.put(fmt.Sprint(i), `"merchant":1,"open":true,"at":%d,"note":%q`, i, strings.Repeat("x", 80_000)).succeeds()
	}
	s.Run(time.Second)
	s.scanned = 0
	page := orders.list().ids()
	s.expect(len(page) == 27 && page[26] == "26", "the page has %q", page)
	s.expect(s.scanned < 6*query.MaxPageBytes, "%d bytes were read for one page", s.scanned)
}

// Each bucket holds at least one row while it answers, so hundreds at once would take more than the caller's share of a node.
func TestAWideSpreadAsksOnlySomeOfItsBucketsAtATime(t *testing.T) {
	const width = 150
	s := begin(t)
	def := openOrders()
	def.Shards = width
	orders := s.ready(def)
	orders.spread(width).succeeds()
	s.Run(time.Second)
	var want []string
	for i := range 90 {
		want = append(want, fmt.Sprint(i))
		s.put(want[i], `"merchant":1,"open":true,"at":%d`, i).succeeds()
	}
	s.Run(time.Second)
	asked := s.Hold(sent(bucketRead))
	page := orders.list()
	asked.Await()
	s.Run(tick)
	s.expect(asked.Count() <= 64, "%d buckets are asked at once", asked.Count())
	asked.Release()
	s.expect(slices.Equal(page.ids(), want), "found %q", page.ids())
}

// One large record makes each round small. That is no reason to cut short a page that has left nothing out.
func TestAPageThatLeavesNoRowOutDoesNotStopEarly(t *testing.T) {
	s := begin(t)
	s.openWithDisputes(400, func(i int) int { return 390_000 * (1 - min(i, 1)) })
	def := openOrders()
	def.CheckOnRead = true
	if found := s.ready(def).query(&api.QueryRequest{Limit: 400}).ids(); len(found) != 400 {
		t.Errorf("the page has %d rows", len(found))
	}
}

// Each round once had room for records as large as the largest, so it took few, and the page ended after 64 of them.
func TestAFewLargeRecordsDoNotCutAFilteredPageShort(t *testing.T) {
	s := begin(t)
	const rows = 1500
	want := s.openWithDisputes(rows, func(i int) int { return 200_000 * (1 - min(i%97, 1)) }, 0, 96, 97, 98, 700, rows-1)
	orders := s.ready(openOrders())
	for _, descending := range []bool{false, true} {
		page := orders.query(&api.QueryRequest{Filter: disputed, Limit: 50, Descending: descending})
		s.expect(slices.Equal(page.ids(), want) && page.reply.GetQuery().Cursor == "", "found %q, want %q and no cursor", page.ids(), want)
		slices.Reverse(want)
	}
}

// Beside other accounts, each large record among small ones costs a dozen rounds. Every try would run out of time at the same place.
func TestAPageOfTooManyRoundsForItsTimeStopsEarly(t *testing.T) {
	s := begin(t)
	for i := range 500 {
		s.put(fmt.Sprint(i), `"merchant":1,"open":true,"at":%d,"disputed":%v,"body":%q`, i, i%249 == 1, strings.Repeat("x", 260_000*(1-min(i%25, 1)))).succeeds()
	}
	want := []string{"1", "250", "499"}
	orders := s.ready(openOrders())
	orders.shard().Rest = time.Millisecond
	q := &api.QueryRequest{Filter: disputed, Limit: 50}
	orders.query(q).shows(want...)

	var got []string
	for more := true; more; more = q.Cursor != "" {
		page := orders.query(q.CloneVT())
		for page.reply == nil {
			checks := s.Hold(sent(check))
			s.Run(timeout / 150)
			for _, step := range checks.Steal() {
				step.Take()
			}
		}
		got, q.Cursor = append(got, page.ids()...), page.reply.GetQuery().Cursor
	}
	s.expect(slices.Equal(got, want), "found %q, want %q", got, want)
}

func TestAScanChecksNoMoreRowsThanItsCallerAllows(t *testing.T) {
	s := begin(t)
	for i := range 300 {
		s.put(fmt.Sprint(i), `"merchant":1,"open":true,"at":%d,"disputed":%v`, i, i%100 == 99).succeeds()
	}
	orders, pages, found := s.ready(openOrders()), 0, 0
	for cursor := []byte(nil); pages == 0 || len(cursor) > 0; pages++ {
		scan := &api.ScanRequest{Filter: disputed[0], Limit: 5, MaxChecked: 10, Cursor: cursor}
		page := s.submit(orders.shard(), &wire.Request{Op: &wire.Request_Scan{Scan: scan}}).succeeds().reply.GetScan()
		cursor, found = page.Cursor, found+len(page.Records)
	}
	s.expect(pages >= 20 && found == 3, "a scan found %d rows in %d pages", found, pages)
}
