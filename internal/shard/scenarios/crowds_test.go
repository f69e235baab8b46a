package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// answeredOrRefused returns how many of some calls are answered. The others must be told to slow down.
func answeredOrRefused(calls []*call) (answered int) {
	for _, c := range calls {
		if c.code() == ok {
			answered++
		} else {
			c.gets(api.Error_OVERLOADED)
		}
	}
	return answered
}

// The lane can make 200 pages a second, and is asked for 500 that all differ.
func TestAValuesFirstPagesDoNotWaitBehindACrowdOfPagesWithBounds(t *testing.T) {
	for _, descending := range []bool{false, true} {
		t.Run(fmt.Sprint("descending=", descending), func(t *testing.T) {
			s := begin(t)
			orders := s.ready(openOrders())
			s.open("ann", 5000).succeeds()
			s.Run(time.Second)
			orders.shard().Cost = 5 * time.Millisecond
			var inner, first []*call
			for i := range 4000 {
				q := &api.QueryRequest{Lower: &api.Bound{Fields: doc(`"at":%d`, i)}}
				if descending {
					q = &api.QueryRequest{Descending: true, Upper: &api.Bound{Fields: doc(`"at":%d`, 5000+i)}}
				}
				inner, first = append(inner, orders.query(q)), append(first, orders.query(&api.QueryRequest{Descending: descending}))
				s.Run(2 * time.Millisecond)
				s.expect(i < 250 || first[i-250].reply != nil, "a first page has waited for half a second, after %d others", i)
			}
			for _, c := range first {
				c.shows("ann")
			}
			answered := answeredOrRefused(inner)
			s.expect(answered >= 800, "in 8 s, %d pages with bounds are made", answered)
		})
	}
}

func TestAPlainPageWithABoundDoesNotWaitBehindFullOnesAtTheGate(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.open("ann", 5000).succeeds()
	s.Run(time.Second)
	from := func(at int, full bool) *call {
		return orders.query(&api.QueryRequest{Lower: &api.Bound{Fields: doc(`"at":%d`, at)}, Full: full, Limit: 50})
	}
	gate := orders.shard().Gate()
	crowd := gate.Hold(1 << 20)
	var full []*call
	for at := range 30 {
		full = append(full, from(at, true))
		s.Run(time.Millisecond)
	}
	plain := from(0, false)
	s.Run(100 * time.Millisecond)
	s.expect(full[0].reply == nil, "the gate is open")
	s.expect(plain.reply != nil, "the plain page waits")
	plain.shows("ann")
	gate.Release(crowd)
	for _, c := range full {
		c.shows("ann")
	}
}

// The shard begins a page every 20 ms, and is asked for one every 5.
func TestACrowdOnPagesOfLargeRecordsGetsAsManyAsCanBeRead(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	for i := range 4 {
		w := putOf(fmt.Sprint(i), `"merchant":1,"open":true,"at":%d,"body":"%0300000d"`, i, 0)
		s.write(fmt.Sprint(i), w).succeeds()
	}
	s.Run(time.Second)
	orders.shard().Busy = 20 * time.Millisecond
	var pages []*call
	for i := range 300 {
		c, q := &call{scenario: s}, &api.QueryRequest{Match: doc(`"merchant":1`), Full: true, Limit: uint32(50 + i)}
		orders.shard().Submit(&wire.Request{Op: &wire.Request_Query{Query: q}}, 400*time.Millisecond, func(reply *wire.Reply) {
			c.reply = &wire.Reply{Error: reply.Error}
		})
		pages = append(pages, c)
		s.Run(5 * time.Millisecond)
	}
	answered := answeredOrRefused(pages[200:])
	s.expect(answered >= 20, "of those of the last half second, %d are answered", answered)
}
