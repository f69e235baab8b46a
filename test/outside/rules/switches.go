package rules

import (
	"slices"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

func isPage(c history.Call) bool { return c.Read != nil && c.Read.Kind == history.Global }

// narrowByPages notes that a record had come to match once a page of any index has listed it.
// A page that lacks a record shows nothing, since it may lag.
func (t table) narrowByPages(calls []history.Call) {
	for _, c := range calls {
		if !isPage(c) {
			continue
		}
		for _, row := range c.Read.Rows {
			states := t.lives[row.Key].during(span{c.Sent, c.Done})
			for i := range firstShown(states, c.Read, row) + 1 {
				states[i].began.to = min(states[i].began.to, c.Done)
			}
		}
	}
}

// firstShown returns the place of the first state that explains a page's row, or -1.
func firstShown(states life, r *history.Read, row history.Record) int {
	if !r.Partial {
		return states.find(row)
	}
	return slices.IndexFunc(states, func(s state) bool { return r.Scope.Has(s.Record) })
}

// checkSwitch demands that a write takes effect at one instant for all readers, also before it is acknowledged.
// So once any read has shown it, no later page of any index has a row that it has taken out.
func (t table) checkSwitch(c history.Call) {
	for _, row := range c.Read.Rows {
		states := t.lives[row.Key].during(span{c.Sent, c.Done})
		t.demand(firstShown(states, c.Read, row) >= 0, "switch", c,
			"%s has %+v, which had been seen as %+v", c.Read.Index, row, states)
	}
}
