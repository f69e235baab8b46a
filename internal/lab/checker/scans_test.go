package checker

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

func TestIndexScans(t *testing.T) {
	elsewhere := with(order(1, 10), "shop", "x")
	scan := func(s *script, rows ...rec) call {
		s.put(0, 1, order(1, 10)).ok(1)
		c := s.list(100, 110, rows...)
		c.Kind, c.Search = history.KindIndexScan, &history.Search{}
		return c
	}
	judge(t, Options{}, []scenario{
		{"it has the row", "", func(s *script) { scan(s, order(1, 10)) }},
		{"it lacks the row", P5, func(s *script) { scan(s) }},
		{"it lacks a row within its lag", "", func(s *script) { scan(s).lag(100) }},
		{"it lacks a row that changes its value", P5, func(s *script) { scan(s); s.put(104, 105, elsewhere).ok(2) }},
		{"it has a row under both values", Paging, func(s *script) { scan(s, order(1, 10), elsewhere); s.put(104, 105, elsewhere).ok(2) }},
		{"it has a row under its old value", P4, func(s *script) { scan(s, order(1, 10)).lag(100); s.put(50, 51, elsewhere).ok(2) }},
		{"it has an old field", P5, func(s *script) { scan(s, order(1, 10)); s.put(50, 51, with(order(1, 10), "total", int64(2))).ok(2) }},
	})
}
