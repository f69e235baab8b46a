package rules_test

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

func TestASlowWriteMustSwitchAllReadersAtOneInstant(t *testing.T) {
	open, closed := record{Key: ann.Key, Stamp: 1, Team: "open"}, record{Key: ann.Key, Stamp: 2, Team: "closed"}
	page := func(team string, rows ...record) *history.Call {
		c := read(history.Global, history.Scope{Team: team}, rows...)
		c.Read.Partial = true
		return c
	}
	get := func(r record) *history.Call { return read(history.Get, history.Scope{Keys: []history.Key{r.Key}}, r) }
	for _, c := range []struct {
		name          string
		first, second *history.Call
		broken        []string
	}{
		{"the old row and then the new", page("open", open), page("closed", closed), nil},
		{"a page lacks the new row", get(closed), page("closed"), nil},
		{"the new row and then the old", page("closed", closed), page("open", open), []string{"switch"}},
		{"the new record and then the old row", get(closed), page("open", open), []string{"switch"}},
		{"the new row and then the old record", page("closed", closed), get(open), []string{"get"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := story{
				"open":  write(1, history.Put, open, history.OK, record{}),
				"close": at(write(10, history.Put, closed, history.OK, open), 10, 30),
				"first": at(c.first, 12, 13), "second": at(c.second, 14, 15),
			}
			if broken := s.broken(t); !slices.Equal(broken, c.broken) {
				t.Errorf("it breaks %v, and not %v", broken, c.broken)
			}
		})
	}
}
