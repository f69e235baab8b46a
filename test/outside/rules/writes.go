package rules

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// replay works out each key's life, and checks each write's answer on the way.
func (t table) replay(calls []history.Call) {
	byKey := map[history.Key][]history.Call{}
	for _, c := range calls {
		if c.Write != nil {
			byKey[c.Write.Args.Key] = append(byKey[c.Write.Args.Key], c)
		}
	}
	for key, writes := range byKey {
		if key.Owner == history.Shared {
			slices.SortStableFunc(writes, func(a, b history.Call) int { return cmp.Compare(turn(a), turn(b)) })
		}
		l := life{{}}
		for _, c := range writes {
			l = t.step(l, c)
		}
		if l.last().Until != 0 {
			l = l.expired(never)
		}
		l.tighten()
		t.lives[key] = l
		for place, s := range l {
			if s.Exists() {
				t.places[s.Stamp] = place
			}
		}
	}
}

// turn orders a counter's increments by the value that each has found.
func turn(c history.Call) int64 {
	if c.Write.Outcome != history.OK {
		return int64(never)
	}
	return c.Write.Old.N
}

func (t table) step(l life, c history.Call) life {
	w := c.Write
	foundNone := w.Outcome == history.NotFound || w.Outcome == history.OK && !w.Old.Exists()
	if foundNone && l.last().Until != 0 {
		t.demand(l.last().DueBy(c.Done), "expiry", c, "%+v went before its time", l.last().Record)
		l = l.expired(c.Done)
	}
	before := l.last()
	if w.Args.Owner == history.Shared && w.Outcome == history.ConditionFailed {
		// A counter only rises, so the latest state that the write can have met is the likeliest to refuse it.
		_, end := l.bounds(span{0, c.Done})
		before = l[end-1]
	}
	passes := w.Below == 0 || before.Exists() && before.N < w.Below
	switch w.Outcome {
	case history.OK:
		if w.Op == history.Check {
			break // It is a read, which the rule serial judges.
		}
		t.demand(w.Old == before.Record && before.began.from <= c.Done, "once", c, "%+v follows %+v", *w, before)
		creates := w.Op == history.Put || w.Op == history.Add
		t.demand(passes && (creates || before.Exists()), "conditions", c, "%+v was made on %+v", *w, before)
		return append(l, state{apply(w, w.Old), span{max(c.Sent, before.began.from), c.Done}, t.eventOf(c)})
	case history.ConditionFailed:
		t.demand(!passes, "conditions", c, "%+v was refused on %+v", *w, before)
	case history.NotFound:
		t.demand(!before.Exists(), "conditions", c, "%+v did not find %+v", *w, before)
	case history.Duplicate: // checkUnique judges it.
	case history.Cancelled: // It leaves no state, so whoever sees its stamp breaks a rule.
	case history.NotReady:
		t.demand(t.lost.Touch(0, c.Done), "errors", c, "%+v met a rebuild, though nothing was lost", *w)
	case history.Unknown:
		t.demand(false, "heals", c, "%+v never got a final answer", *w)
		return append(l, state{apply(w, before.Record), span{c.Sent, never}, t.eventOf(c)})
	default:
		t.demand(false, "errors", c, "%+v", *w)
	}
	return l
}

// apply returns what a write makes of a record.
func apply(w *history.Write, r history.Record) history.Record {
	r.Key, r.Stamp = w.Args.Key, w.Args.Stamp
	switch w.Op {
	case history.Put:
		return w.Args
	case history.Delete:
		return history.Record{}
	case history.Add:
		r.N += w.Args.N
		r.Email, r.Team = cmp.Or(w.Args.Email, r.Email), cmp.Or(w.Args.Team, r.Team)
	case history.Move:
		r.Email, r.Team = w.Args.Email, w.Args.Team
	case history.Renew:
		r.Until = w.Args.Until
	}
	return r
}

// checkUnique demands that no write took an email which another record had throughout, and that each refusal had a
// rival. The other records of its transaction count as that would leave them.
func (t table) checkUnique(calls []history.Call) {
	finalEmails := finalEmails(calls)
	for _, c := range calls {
		w := c.Write
		if w == nil || w.Op == history.Delete || w.Args.Email == "" {
			continue
		}
		var possible, certain []history.Key
		for key, l := range t.lives {
			some, all := l.during(span{c.Sent, c.Done}).matches(history.Scope{Email: w.Args.Email})
			if email, isSet := finalEmails[w.Txn][key]; isSet {
				some = history.Overlap(email, w.Args.Email)
				all = some
			}
			if some && key != w.Args.Key {
				possible = append(possible, key)
			}
			if all && key != w.Args.Key {
				certain = append(certain, key)
			}
		}
		switch w.Outcome {
		case history.OK:
			t.demand(certain == nil, "unique", c, "%+v took the email of %v", *w, certain)
		case history.Duplicate:
			t.demand(possible != nil, "duplicate", c, "%+v had no rival", *w)
		}
	}
}

// checkRetries demands that all the final answers to one write are the same.
func (t table) checkRetries(calls []history.Call) {
	answers := map[int64]*history.Write{}
	for _, c := range calls {
		w := cmp.Or(c.Write, c.Retry)
		if w == nil {
			continue
		}
		if other := answers[w.Args.Stamp]; other != nil {
			t.demand(w.Outcome == other.Outcome && w.Old == other.Old, "retry", c, "%+v, but also %+v", *w, *other)
		}
		answers[w.Args.Stamp] = w
	}
}
