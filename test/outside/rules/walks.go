package rules

import (
	"slices"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// checkRefusedCursors demands a cause for each cursor_expired of a local index: a row of the partition that may have moved since
// the page before, or a split or a merge of the table.
func (t table) checkRefusedCursors(calls []history.Call) {
	for _, c := range calls {
		if c.Read == nil || c.Read.Refused == nil {
			continue
		}
		between := span{c.Read.Refused.Since, c.Read.Refused.At}
		caused := slices.ContainsFunc(calls, func(other history.Call) bool {
			return other.Resharded && other.Sent <= between.to && between.from <= other.Done
		})
		for key, l := range t.lives {
			caused = caused || c.Read.Scope.HasKey(key) && l.during(between).moves()
		}
		t.demand(caused, "cursor", c, "a cursor of %+v expired at %v, though no row had moved since %v", c.Read.Scope, between.to, between.from)
	}
}

// moves reports whether a record changes its place in the local index from one of the states to the next.
func (l life) moves() bool {
	for i := 1; i < len(l); i++ {
		if l[i-1].Exists() && l[i].Exists() && l[i-1].N != l[i].N {
			return true
		}
	}
	return false
}
