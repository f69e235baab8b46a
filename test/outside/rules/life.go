package rules

import (
	"math"
	"slices"
	"sort"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

const never = history.Time(math.MaxInt64)

// span is a stretch of time that includes both its ends.
type span struct{ from, to history.Time }

// state is a record as one write or one expiry has left it, at some instant within began.
type state struct {
	history.Record
	began span
	by    *event // It is nil for the first state.
}

// life is the states of one key in order. The first is absent.
type life []state

// during returns the states that the key may have had at some instant of the span.
func (l life) during(s span) life {
	first, end := l.bounds(s)
	return l[first:end]
}

func (l life) bounds(s span) (first, end int) {
	first = sort.Search(len(l)-1, func(i int) bool { return l[i+1].began.to >= s.from })
	end = sort.Search(len(l), func(i int) bool { return l[i].began.from > s.to })
	return first, max(first, end)
}

// shown returns the places of the first and the last state that a read within the span may have shown as this record.
// They differ only for an absent record, which a key can be many times.
func (l life) shown(r history.Record, s span) (first, last int, found bool) {
	for i, end := l.bounds(s); i < end; i++ {
		if l[i].Record != r {
			continue
		}
		if last = i; !found {
			first, found = i, true
		}
	}
	return first, last, found
}

// find returns the place of the first state that is just this record, or -1.
func (l life) find(r history.Record) int {
	return slices.IndexFunc(l, func(s state) bool { return s.Stamp == r.Stamp && s.Record == r })
}

// matches reports whether any of the states is in the scope, and whether all are.
func (l life) matches(scope history.Scope) (some, all bool) {
	count := 0
	for _, s := range l {
		if scope.Has(s.Record) {
			count++
		}
	}
	return count > 0, count > 0 && count == len(l)
}

// tighten narrows the spans by the order of the states, which also sorts them as during needs.
func (l life) tighten() {
	for i := 1; i < len(l); i++ {
		l[i].began.from = max(l[i].began.from, l[i-1].began.from)
	}
	for i := len(l) - 2; i >= 0; i-- {
		l[i].began.to = min(l[i].began.to, l[i+1].began.to)
	}
}

func (l life) last() state { return l[len(l)-1] }

// expired adds the expiry of the last state, which is known to have come by the given time.
func (l life) expired(by history.Time) life {
	began := span{history.Time(l.last().Until) * history.Second, by}
	return append(l, state{began: began, by: &event{span: began, what: "an expiry"}})
}

func (l life) mayExpire() bool {
	return slices.ContainsFunc(l, func(s state) bool { return s.Until != 0 })
}
