package checker

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

func TestRefusedCursors(t *testing.T) {
	// The first page is read at 100 ms and ends at the order of time 20. The next is refused at 200 ms.
	walk := func(s *script, lag uint32) call {
		s.put(0, 1, order(1, 10)).ok(1)
		s.put(0, 1, order(2, 20)).ok(2)
		s.put(0, 1, order(3, 30)).ok(3)
		first := s.list(100, 101, order(1, 10), order(2, 20)).lag(lag).stopsAt(order(2, 20))
		return s.list(200, 201).follows(first).fails(history.CursorExpired)
	}
	comeBack := func(s *script, at int, to int64) {
		s.put(at, at+1, with(order(3, 30), "shop", "x")).ok(4)
		s.put(at+2, at+3, order(3, to)).ok(5)
	}
	remade := func(s *script, index string, from, to time.Duration) {
		s.Remakes = append(s.Remakes, history.Remake{Table: "t", Index: index, From: from * time.Millisecond, To: to * time.Millisecond})
	}
	judge(t, Options{ExactWalks: true}, []scenario{
		{"nothing has moved", Paging, func(s *script) { walk(s, 0) }},
		{"nothing has moved, and it is not current", Paging, func(s *script) {
			refused := walk(s, 0).fails(history.NotCurrent)
			refused.Search.Tokens, refused.Message = []string{"x"}, "a row may have moved across the cursor"
		}},
		{"a row has crossed", "", func(s *script) { walk(s, 0); s.put(150, 151, order(3, 5)).ok(4) }},
		{"a row may have crossed", "", func(s *script) { walk(s, 0); s.put(150, 151, order(3, 5)).unknown() }},
		{"a row has moved on one side", Paging, func(s *script) { walk(s, 0); s.put(150, 151, order(3, 25)).ok(4) }},
		{"a row has crossed afterwards", Paging, func(s *script) { walk(s, 0); s.put(250, 251, order(3, 5)).ok(4) }},
		{"a row has left for another value", Paging, func(s *script) { walk(s, 0); s.put(150, 151, with(order(3, 5), "shop", "x")).ok(4) }},
		{"a row has left, and come back across", "", func(s *script) { walk(s, 0); comeBack(s, 150, 5) }},
		{"a row has come back on its own side", Paging, func(s *script) { walk(s, 0); comeBack(s, 150, 25) }},
		{"a row has come back across afterwards", Paging, func(s *script) { walk(s, 0); comeBack(s, 250, 5) }},
		{"a row came back across within the lag", "", func(s *script) { walk(s, 60); comeBack(s, 50, 5) }},
		{"a row has come back across, and left again before the call", Paging, func(s *script) {
			walk(s, 0)
			comeBack(s, 150, 5)
			s.put(160, 161, with(order(3, 5), "shop", "x")).ok(6)
		}},
		{"a row crossed within the lag", "", func(s *script) {
			walk(s, 60)
			s.put(2, 3, order(4, 15)).ok(4)
			s.put(50, 51, order(4, 40)).ok(5)
		}},
		{"a row crossed before the lag", Paging, func(s *script) {
			walk(s, 10)
			s.put(2, 3, order(4, 15)).ok(4)
			s.put(50, 51, order(4, 40)).ok(5)
		}},
		{"the index was made again", "", func(s *script) { walk(s, 0); remade(s, "open", 120, 130) }},
		{"the index was made again before", Paging, func(s *script) { walk(s, 0); remade(s, "open", 20, 30) }},
		{"another index was made again", Paging, func(s *script) { walk(s, 0); remade(s, "email", 120, 130) }},
	})
}
