package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// pageThrough follows the cursors to the end, and lets things happen between pages.
func (x build) pageThrough(q *api.QueryRequest, between func()) (ids []string) {
	x.t.Helper()
	for {
		page := x.query(q)
		ids = append(ids, page.ids()...)
		if q.Cursor = page.reply.GetQuery().Cursor; q.Cursor == "" {
			return ids
		}
		x.expect(len(page.ids()) == int(q.Limit), "a page is short, and is not the last")
		between()
	}
}

// openMany opens orders a, b, c and so on, at times 1, 2, 3.
func (s *scenario) openMany(n int) (ids []string) {
	for i := range n {
		ids = append(ids, string(rune('a'+i)))
		s.open(ids[i], i+1).succeedsAtOnce()
	}
	return ids
}

func TestPagesNeitherSkipNorRepeatARowThatStoodStill(t *testing.T) {
	places := words(`-10 -1.5 -1.5 -1 0 0 0 0.001 7 7 "" "" "\u0000" "a" "a" "a\u0000" "aa"`)
	for _, width := range []uint32{1, 3} {
		for _, checkOnRead := range []bool{false, true} {
			t.Run(fmt.Sprint("width ", width, ", check on read ", checkOnRead), func(t *testing.T) {
				s, def := begin(t), openOrders()
				def.Shards, def.CheckOnRead = 3, checkOnRead
				orders := s.ready(def)
				orders.spread(width).succeeds()
				s.Run(time.Second)
				var still []string
				for i, at := range places {
					still = append(still, fmt.Sprintf("still%02d", i))
					s.put(still[i], `"merchant":1,"open":true,"at":%s`, at).succeedsAtOnce()
				}
				moves := 0
				stir := func() {
					moves++
					s.put(fmt.Sprint("mover", moves%4), `"merchant":1,"open":%t,"at":%s`, moves%5 > 0, places[moves*7%len(places)])
				}
				comeAndGo := func() {
					moves++
					s.put(fmt.Sprint("mover of ", moves), `"merchant":1,"open":true,"at":%s`, places[moves*7%len(places)])
					s.delete(fmt.Sprint("mover of ", moves-2))
				}
				for limit := range uint32(5) {
					for _, descending := range []bool{false, true} {
						seen := orders.pageThrough(&api.QueryRequest{Limit: limit + 1, Descending: descending, Inexact: true}, stir)
						if descending {
							slices.Reverse(seen)
						}
						seen = slices.DeleteFunc(seen, func(id string) bool { return strings.HasPrefix(id, "mover") })
						s.expect(slices.Equal(seen, still), "limit %d, descending %v: %q", limit+1, descending, seen)

						// Rows that come and go end no exact walk.
						s.Run(time.Second)
						seen = orders.pageThrough(&api.QueryRequest{Limit: limit + 1, Descending: descending}, comeAndGo)
						if descending {
							slices.Reverse(seen)
						}
						seen = slices.DeleteFunc(seen, func(id string) bool { return strings.HasPrefix(id, "mover") })
						s.expect(slices.Equal(seen, still), "exactly, limit %d, descending %v: %q", limit+1, descending, seen)
					}
				}
			})
		}
	}
}

func TestAPageIsRefilledPastRowsThatHaveLeft(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	ids := s.openMany(12)
	s.Hold(changes)
	for _, id := range ids[1:9] {
		s.closeOrder(id).succeeds()
	}
	orders.query(&api.QueryRequest{Limit: 3}).shows("a", "j", "k")
}

func TestASmallPageGetsPastManyRowsThatHaveLeftInFewRounds(t *testing.T) {
	s, def := begin(t), openOrders()
	def.CheckOnRead = true
	orders, ids := s.ready(def), s.neighbours("ann", 300)
	for i, id := range ids {
		s.open(id, i).succeeds()
	}
	s.Run(moment)
	s.Hold(changes)
	for _, id := range ids[:299] {
		s.closeOrder(id).succeeds()
	}
	checks := s.Hold(sent(check))
	page, rounds := orders.query(&api.QueryRequest{Limit: 1}), 0
	for s.Run(moment); page.reply == nil; s.Run(moment) {
		takeAll(checks.Steal())
		checks = s.Hold(sent(check))
		rounds++
	}
	page.shows(ids[299])
	s.expect(rounds < 15, "it took %d round trips", rounds)
}

// In the first draft it could end the page, and the cursor then skipped all between.
func TestARowThatMovedFarDownDoesNotEndThePage(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.openMany(6)
	held := s.Hold(changes)
	s.open("b", 100).succeeds()
	seen := orders.pageThrough(&api.QueryRequest{Limit: 2, Inexact: true}, held.Release)
	s.expect(slices.Equal(seen, words("a c d e f b")), "the pages have %q", seen)
}

func TestAnExactWalkPastARowThatMovedFarDownIsWholeOrFails(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.openMany(6)
	held := s.Hold(changes)
	s.open("b", 100).succeeds()
	first := orders.query(&api.QueryRequest{Limit: 2}).shows("a", "c")
	held.Release()
	if rest := orders.query(&api.QueryRequest{Cursor: first.reply.GetQuery().Cursor}); rest.code() != api.Error_CURSOR_EXPIRED {
		rest.shows("d", "e", "f", "b")
	}
}

func TestARowThatMovedWithinThePageIsShownOnceInItsNewPlace(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.openMany(3)
	s.Hold(changes)
	s.open("c", 0).succeeds()
	orders.list().shows("c", "a", "b")
}

func TestATokensRowThatMovesBehindAPageInTheMakingIsInIt(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.open("ann", 2).succeedsAtOnce()
	written := s.open("bob", 3).succeedsAtOnce().token()
	s.Hold(of(s.home("ann"), changes))
	s.closeOrder("ann").succeeds()

	checking := s.Hold(sent(check))
	page := orders.query(&api.QueryRequest{Limit: 1, Tokens: []string{written}})
	checking.Await()
	s.open("bob", 1).succeedsAtOnce()
	checking.Release()
	page.shows("bob")
}

func TestAFilterGoesByTheRecordAndNotByAnIncludedField(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.put("ann", `"merchant":1,"open":true,"at":1,"note":"gift"`).succeedsAtOnce()
	s.put("bob", `"merchant":1,"open":true,"at":2`).succeedsAtOnce()
	s.Hold(changes)
	s.open("ann", 1).succeeds()
	s.put("bob", `"merchant":1,"open":true,"at":2,"note":"gift"`).succeeds()
	orders.query(&api.QueryRequest{Filter: []*api.Condition{{Field: "note", Value: record.Text("gift")}}}).shows("bob")
}

func TestAPageOfLargeRowsEndsAtItsSize(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	for i := range 11 {
		s.put(fmt.Sprint(i), `"merchant":1,"open":true,"at":%d,"note":%q`, i, strings.Repeat("x", 390_000)).succeedsAtOnce()
	}
	s.Run(time.Second)
	for _, full := range []bool{false, true} {
		s.scanned = 0
		first := orders.query(&api.QueryRequest{Full: full}).shows(words("0 1 2 3 4 5")...)
		s.expect(s.scanned < 3<<20, "%d bytes were read for one page", s.scanned)
		orders.query(&api.QueryRequest{Full: full, Cursor: first.reply.GetQuery().Cursor}).shows(words("6 7 8 9 10")...)
	}
}
