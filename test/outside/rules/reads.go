package rules

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

func isCurrentRead(c history.Call) bool {
	return c.Read != nil && c.Read.Kind != history.Global && c.Read.Kind != history.Restore
}

// narrowByReads notes that a state had begun once anybody has seen it, so that no later read may go back.
func (t table) narrowByReads(calls []history.Call) {
	for _, c := range calls {
		if !isCurrentRead(c) {
			continue
		}
		for _, row := range c.Read.Rows {
			states := t.lives[row.Key].during(span{c.Sent, c.Done})
			for i := range states.find(row) + 1 {
				states[i].began.to = min(states[i].began.to, c.Done)
			}
		}
	}
}

// checkRead demands that each row was true at some instant of the read, and that none lacks which matched throughout.
func (t table) checkRead(c history.Call) {
	r, window := c.Read, span{c.Sent, c.Done}
	// A row of the local index may move past the cursor between two pages, and so come twice or not at all.
	// A count has no such excuse, nor has a walk by cursors that none refused.
	isPaged := r.Kind == history.Local && r.Pages > 1 && r.Count == nil
	mayMove := isPaged && (r.Refused != nil || r.Via != "")
	listed := map[history.Key]bool{}
	for _, row := range r.Rows {
		states := t.lives[row.Key].during(window)
		was := states.find(row) >= 0
		if r.Partial {
			was, _ = states.matches(r.Scope)
			t.checkIncluded(c, row)
		}
		t.demand(was && r.Scope.Has(row), r.Kind, c, "%+v has %+v, which was %+v", r.Scope, row, states)
		_, stayed := states.matches(r.Scope)
		t.demand(!listed[row.Key] || mayMove && len(states) > 1 || isPaged && !stayed, "order", c, "a %s has %v twice", r.Kind, row.Key)
		if r.Kind == history.Audit {
			t.demand(row.Until == 0, "expiry", c, "%+v has never expired", row)
		}
		listed[row.Key] = true
	}
	t.demand(inOrder(r), "order", c, "a %s of %+v is out of order", r.Kind, r.Scope)

	least, most := 0, 0
	for key, l := range t.lives {
		if !r.Scope.HasKey(key) {
			continue
		}
		states := l.during(window)
		if some, _ := states.matches(r.Scope); !some {
			continue
		}
		if mayMove && len(states) > 1 {
			most += len(states)
			continue
		}
		most++
		if !slices.Contains(r.Tokens, key) {
			states = l.during(span{c.Sent - r.Lag, c.Done})
		}
		// A restored table deletes the records that have expired since its moment.
		mayHaveGone := r.Kind == history.Restore && states.mayExpire()
		if _, all := states.matches(r.Scope); all && !mayHaveGone {
			least++
			if r.Count == nil {
				t.demand(listed[key], r.Kind, c, "%+v lacks %+v", r.Scope, states)
			}
		}
	}
	if r.Count != nil {
		t.demand(least <= *r.Count && *r.Count <= most, "count", c,
			"a %s of %+v counts %d, and not %d to %d", r.Kind, r.Scope, *r.Count, least, most)
	}
}

// checkIncluded demands that a row's included stamp is no older than the lag, or than the query's token.
func (t table) checkIncluded(c history.Call, row history.Record) {
	if row.Stamp == 0 {
		return
	}
	window := span{c.Sent - c.Read.Lag, c.Done}
	if hasToken := slices.Contains(c.Read.Tokens, row.Key); hasToken && row.Owner == history.Shared {
		t.demand(t.places[row.Stamp] >= t.places[c.Read.TokenStamp], "included", c,
			"%+v is older than the token of %d", row, c.Read.TokenStamp)
	} else if hasToken {
		window.from = c.Sent
	}
	states := t.lives[row.Key].during(window)
	was := slices.ContainsFunc(states, func(s state) bool { return s.Stamp == row.Stamp && s.Team == row.Team })
	t.demand(was, "included", c, "%+v has %+v, which was %+v", c.Read.Scope, row, states)
}

func inOrder(r *history.Read) bool {
	return r.Scope.AnyTeam || slices.IsSortedFunc(r.Rows, func(a, b history.Record) int {
		byKey := cmp.Or(cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.ID, b.ID))
		switch r.Kind {
		case history.Partition, history.Global:
			return byKey
		case history.Local:
			return cmp.Or(cmp.Compare(a.N, b.N), byKey)
		}
		return 0
	})
}

// checkRestore demands that one instant explains every record. The tables of one restore have the same bounds, under
// which cuts keeps the instants that the earlier tables have left possible.
func (t table) checkRestore(c history.Call, cuts map[span]span) {
	bounds := span{c.Sent, c.Done}
	cut := cmp.Or(cuts[bounds], bounds)
	t.checkWhole(c)
	taken := map[string]bool{}
	for _, row := range c.Read.Rows {
		for _, email := range history.Elements(row.Email) {
			t.demand(!taken[email], "unique", c, "a restore has %s twice", email)
			taken[email] = true
		}
		states := t.lives[row.Key].during(bounds)
		if i := states.find(row); i >= 0 {
			cut.from = max(cut.from, states[i].began.from)
			if i+1 < len(states) {
				cut.to = min(cut.to, states[i+1].began.to)
			}
		}
	}
	t.demand(cut.from <= cut.to, "cut", c, "it has a write sent at %v, and lacks one done at %v", cut.from, cut.to)
	if cut.from <= cut.to {
		cuts[bounds], c.Sent, c.Done = cut, cut.from, cut.to
	}
	t.checkRead(c)
}
