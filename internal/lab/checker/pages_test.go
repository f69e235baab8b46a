package checker

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

var a, b, c = order(1, -5), order(2, 7), order(3, 7)

// shop writes three open orders, of which two tie, by time 1.
func (s *script) shop() *script {
	for _, r := range []rec{a, b, c} {
		s.put(0, 1, r).ok(1)
	}
	return s
}

func (s *script) set(from, to int, r rec, name string, v any) call {
	return s.put(from, to, with(r, name, v)).ok(2)
}

func TestRowsMatch(t *testing.T) {
	judge(t, Options{}, []scenario{
		{"an order closes during the call", "", func(s *script) {
			s.shop().set(10, 12, b, "open", false)
			s.list(11, 13, a, b, c)
			s.list(11, 13, a, c)
		}},
		{"a closed order appears, whatever the lag", P4, func(s *script) {
			s.shop().set(10, 11, b, "open", false)
			s.list(12, 13, a, b, c).lag(5000)
		}},
		{"a closed order appears after a read has shown the close", P4, func(s *script) {
			s.shop().set(10, 99, b, "open", false)
			s.get(11, 12, 2).row(with(b, "open", false), 2)
			s.list(13, 14, a, b, c)
		}},
		{"a row appears at its old place", P4, func(s *script) {
			s.shop().set(10, 11, a, "at", int64(9))
			s.list(12, 13, a, b, c).lag(5000)
		}},
		{"a row was never written", P4, func(s *script) { s.list(2, 3, a) }},
		{"a row comes of an unknown write", "", func(s *script) {
			s.put(0, 1, a).unknown()
			s.list(2, 3, a)
		}},
		{"a filter trusts a stale field", P4, func(s *script) {
			s.shop().set(10, 11, b, "total", int64(9))
			s.list(12, 13, a, b, c).lag(50).Search.Filter = history.Compare("total", api.Condition_LT, int64(5))
		}},
		{"bounds hold", "", func(s *script) {
			s.shop().list(2, 3, b, c).Search.Lower = &history.Bound{Fields: rec{"at": int64(-5)}, Exclusive: true}
			s.list(2, 3, a).Search.Upper = &history.Bound{Fields: rec{"at": int64(-5)}}
		}},
		{"a row is out of bounds", P4, func(s *script) {
			s.shop().list(2, 3, a, b, c).Search.Upper = &history.Bound{Fields: rec{"at": int64(7)}, Exclusive: true}
		}},
	})
}

func TestLag(t *testing.T) {
	judge(t, Options{}, []scenario{
		{"a new row is missing within the lag", "", func(s *script) { s.shop().list(10, 11, a, c).lag(10) }},
		{"a row is missing beyond the lag", P5, func(s *script) { s.shop().list(10, 11, a, c).lag(8) }},
		{"unknown lag promises nothing", "", func(s *script) { s.shop().list(10, 11).LagMs = nil }},
		{"a change to another field is no excuse", P5, func(s *script) {
			s.shop().set(8, 9, b, "total", int64(2))
			s.list(10, 11, a, c).lag(5)
		}},
		{"a move within the page is no excuse", P5, func(s *script) {
			s.shop().set(8, 12, b, "at", int64(2))
			s.list(10, 11, a, c).lag(5)
		}},
		{"a move out of the range is an excuse", "", func(s *script) {
			s.shop().set(8, 12, b, "at", int64(9))
			s.list(10, 11, a, c).lag(5).Search.Upper = &history.Bound{Fields: rec{"at": int64(7)}}
		}},
		{"an unknown close is an excuse", "", func(s *script) {
			s.shop().update(2, 3, 2, rec{"open": false}).unknown()
			s.list(10, 11, a, c)
		}},
		{"until a later read rules it out", P5, func(s *script) {
			s.shop().update(2, 3, 2, rec{"open": false}).unknown()
			s.list(10, 11, a, c)
			s.get(12, 13, 2).row(b, 1)
		}},
		{"an included field trails within the lag", "", func(s *script) {
			s.shop().set(8, 9, b, "total", int64(2))
			s.list(12, 13, a, b, c).lag(4)
		}},
		{"an included field trails beyond it", P5, func(s *script) {
			s.shop().set(8, 9, b, "total", int64(2))
			s.list(12, 13, a, b, c).lag(2)
		}},
		{"a new index answers with a gap", P6, func(s *script) {
			s.Indexes[2].Online = true
			s.shop().list(5, 6).fails(history.IndexNotReady)
			s.list(10, 11, a, c)
		}},
	})
}

func TestTokens(t *testing.T) {
	judge(t, Options{}, []scenario{
		{"a token's row is missing", P3, func(s *script) {
			w := s.put(0, 1, a).ok(1)
			s.list(2, 3).lag(50).after(w)
		}},
		{"the query is refused instead", "", func(s *script) {
			w := s.put(0, 1, a).ok(1)
			s.list(2, 3).after(w).fails(history.NotCurrent)
		}},
		{"a later write has closed it", "", func(s *script) {
			w := s.put(0, 1, a).ok(1)
			s.set(3, 9, a, "open", false)
			s.list(2, 4).lag(50).after(w)
		}},
		{"it belongs to the next page", "", func(s *script) {
			w := s.shop().set(2, 3, c, "total", int64(2))
			s.list(4, 5, a, b).more().after(w)
		}},
		{"its fields are older than the token", P3, func(s *script) {
			w := s.shop().set(2, 3, c, "total", int64(2))
			s.list(4, 5, a, b, c).lag(50).after(w)
		}},
	})
}

func TestPaging(t *testing.T) {
	judge(t, Options{}, []scenario{
		{"a page ends within a tie", "", func(s *script) {
			s.shop().list(2, 3, a, b).more()
			s.list(4, 5, c).next()
		}},
		{"downwards too", "", func(s *script) {
			s.shop().list(2, 3, c).more().Search.Descending = true
			s.list(4, 5, b, a).next().Search.Descending = true
		}},
		{"a row is repeated", Paging, func(s *script) {
			s.shop().list(2, 3, a, b).more()
			s.list(4, 5, b, c).next()
		}},
		{"a row is skipped", Paging, func(s *script) {
			s.shop().list(2, 3, a).more()
			s.list(4, 5, c).next()
		}},
		{"a new row may lie before the cursor", "", func(s *script) {
			s.shop().list(2, 3, a).more()
			s.put(4, 5, order(4, 0)).ok(1)
			s.list(6, 7, b, c).next()
		}},
		{"rows are out of order", Paging, func(s *script) { s.shop().list(2, 3, a, c, b) }},
		{"a short page is not the last", Paging, func(s *script) { s.shop().list(2, 3, a).more().Search.Limit = 2 }},
		{"a moving row is returned twice", Paging, func(s *script) {
			s.shop().set(2, 9, a, "at", int64(9))
			s.list(3, 4, a, b, c, with(a, "at", int64(9)))
		}},
	})
}

func TestPagesThatStopEarly(t *testing.T) {
	before, between := order(8, -9), order(9, 0)
	judge(t, Options{}, []scenario{
		{"one is empty, and the next is short", "", func(s *script) {
			first := s.shop().list(2, 3).stopsAt(before)
			second := s.list(4, 5, a).follows(first).stopsAt(between)
			s.list(6, 7, b, c).follows(second)
		}},
		{"it stops at its last row", "", func(s *script) { s.shop().list(2, 3, a).stopsAt(a) }},
		{"it does not say so", Paging, func(s *script) { s.shop().list(2, 3, a).stopsAt(between).StoppedEarly = false }},
		{"it lacks a row before its cursor", P5, func(s *script) { s.shop().list(2, 3, a).stopsAt(b) }},
		{"it lacks its only row", P5, func(s *script) { s.shop().list(2, 3).stopsAt(between) }},
		{"its cursor is behind a row", Paging, func(s *script) { s.shop().list(2, 3, a, b).stopsAt(between) }},
		{"it gets no further", Paging, func(s *script) {
			first := s.shop().list(2, 3).stopsAt(before)
			s.list(4, 5).follows(first).stopsAt(before)
		}},
	})
}

func TestAPageOfAFewSmallRecordsMayNotStopEarly(t *testing.T) {
	judge(t, Options{RealBounds: true}, []scenario{
		{"it says that it did", Paging, func(s *script) { s.shop().list(2, 3, a).stopsAt(a) }},
	})
}

func TestAudit(t *testing.T) {
	scanned := func(s *script) *script {
		s.shop().scan(2, 3).row(a, 1).row(b, 1).row(c, 1).audit()
		return s
	}
	judge(t, Options{Audited: true}, []scenario{
		{"the index equals the table", "", func(s *script) { scanned(s).list(4, 5, a, b, c).audit() }},
		{"a row is missing", Audit, func(s *script) { scanned(s).list(4, 5, a, c).lag(99).audit() }},
		{"a row is left over", Audit, func(s *script) { scanned(s).list(4, 5, a, b, c, order(4, 8)).audit() }},
		{"the lag stays high", Audit, func(s *script) { scanned(s).list(4, 5, a, b, c).lag(2001).audit() }},
		{"the index is not read", Audit, func(s *script) { scanned(s) }},
		{"there is no audit", Audit, func(s *script) { s.shop() }},
	})
}

func TestProgress(t *testing.T) {
	judge(t, Options{MinAnswered: 0.5}, []scenario{
		{"most calls succeed", "", func(s *script) {
			s.shop().list(2, 3, a, b, c)
			s.put(0, 1, a).fails(history.Overloaded)
		}},
		{"nothing was sent", Progress, func(*script) {}},
		{"every query is refused", Progress, func(s *script) { s.shop().list(2, 3).fails(history.Unavailable) }},
		{"every check is refused, among more updates that are answered", Progress, func(s *script) {
			s.shop().list(2, 3, a, b, c)
			for id := range int64(40) {
				s.update(0, 1, 100+id, rec{}).fails(history.NotFound)
				s.update(0, 1, 200+id, rec{}).fails(history.NotFound)
				s.check(0, 1, 300+id, 1).fails(history.Unavailable)
				s.put(int(id), int(id)+1, rec{"id": 400 + id}).ok(1)
			}
		}},
		{"the few consistent queries are refused", "", func(s *script) { refuseConsistent(s, 7) }},
		{"fifteen are", Progress, func(s *script) { refuseConsistent(s, 15) }},
		{"every page reports a vast lag", Progress, func(s *script) { s.shop().list(2, 3).lag(1e6) }},
		{"a few slow failures fill most of the run", Progress, func(s *script) {
			for id := range int64(100) {
				s.put(0, 1, order(id, 0)).ok(1)
			}
			s.delete(2, 5000, 1).fails(history.Unavailable)
		}},
		{"nothing is answered in a long downtime", "", func(s *script) { failAmid(s, 1000, 4000) }},
		{"the failures outlast it", Progress, func(s *script) { failAmid(s, 1000, 1500) }},
		{"it begins during the failures", Progress, func(s *script) { failAmid(s, 3500, 4000) }},
	})
}

// failAmid has a run of five seconds, in whose middle three no write succeeds, with a downtime between two times.
func failAmid(s *script, from, to time.Duration) {
	for at := 0; at < 5000; at += 10 {
		if put := s.put(at, at+1, order(int64(at), 0)); at < 1000 || at >= 4000 {
			put.ok(1)
		} else {
			put.fails(history.Unavailable)
		}
	}
	s.Downtimes = []history.Downtime{{From: from * time.Millisecond, To: to * time.Millisecond}}
}

// refuseConsistent answers more other queries.
func refuseConsistent(s *script, times int) {
	s.shop()
	for range times {
		s.list(2, 3, a, b, c)
		s.list(2, 3, a, b, c)
		s.list(2, 3).fails(history.Unavailable).Search.Consistent = true
	}
}
