package checker

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// A total is held to the promises of the page that would have all its rows. It does not say which records those are, so each
// record gives the least and the most that it may have added. Where nothing changes near the call, the two are equal.

func (c *checker) checkTotals(x *index) {
	if len(x.totals) == 0 {
		return
	}
	stays := findStays(x)
	var unsure []*life // They may have had a value without anybody seeing it.
	for _, l := range x.table.lives {
		if len(l.open) > 0 {
			unsure = append(unsure, l)
		}
	}
	for _, op := range x.totals {
		t := c.newTotal(x, op, completeSince(op))
		for _, s := range stays[x.value(op.Search.Match)] {
			t.add(s.life)
		}
		for _, l := range unsure {
			t.add(l)
		}
		t.check()
	}
}

// total is one answer to a count.
type total struct {
	*history.Op
	c     *checker
	x     *index
	since time.Duration
	// named has the latest state of each record that a token names.
	named  map[*life]int
	judged map[*life]bool
	// These bound the count, and then each sum.
	least, most []big.Rat
	// doubts tells of some records that leave room between those.
	doubts []string
}

func (c *checker) newTotal(x *index, op *history.Op, since time.Duration) *total {
	t := &total{Op: op, c: c, x: x, since: since, named: map[*life]int{}, judged: map[*life]bool{}}
	t.least, t.most = make([]big.Rat, 1+len(op.Search.Sum)), make([]big.Rat, 1+len(op.Search.Sum))
	for _, token := range op.Search.Tokens {
		for _, w := range c.tokens[token] {
			t.named[w.life] = max(t.named[w.life], w.state)
		}
	}
	return t
}

// maySumTwoValues reports whether a record that a total could count may have had two values at a path of its sums.
// A refusal tells no lag, so the row may show any earlier state that the query's demands allow.
func (c *checker) maySumTwoValues(x *index, op *history.Op) (may bool) {
	t := c.newTotal(x, op, dawn)
	if op.Search.Consistent || x.Local {
		t.since = op.Sent
	}
	for _, l := range x.table.lives {
		if l.may(op.Sent, op.Done, t.matches) {
			t.eachReflected(l, func(r history.Record) { may = may || t.sumsTwoValues(r) })
		}
	}
	return may
}

func (t *total) matches(r history.Record) bool {
	_, ok := t.x.match(t.Op, r)
	return ok
}

func (t *total) sumsTwoValues(r history.Record) bool {
	return t.matches(r) && slices.ContainsFunc(t.Search.Sum, func(path string) bool { return len(r.At(path)) > 1 })
}

// add widens the bounds by what a record may have added.
func (t *total) add(l *life) {
	if t.judged[l] || !l.may(t.Sent, t.Done, t.matches) {
		return
	}
	t.judged[l] = true
	var options [][]*big.Rat
	mustRefuse := true
	t.eachReflected(l, func(r history.Record) {
		mustRefuse = mustRefuse && t.sumsTwoValues(r)
		if !t.matches(r) {
			r = nil
		}
		options = append(options, t.amounts(r))
	})
	if mustRefuse {
		t.c.violate(Totals, t.Op, "the total is not refused, though %s has two values at a path of its sums", l.key)
	}
	changes := false
	for i := range t.least {
		least, most := options[0][i], options[0][i]
		for _, amounts := range options {
			if amounts[i].Cmp(least) < 0 {
				least = amounts[i]
			} else if amounts[i].Cmp(most) > 0 {
				most = amounts[i]
			}
		}
		t.least[i].Add(&t.least[i], least)
		t.most[i].Add(&t.most[i], most)
		changes = changes || least != most
	}
	if changes && len(t.doubts) < 4 {
		t.doubts = append(t.doubts, l.key)
	}
}

// eachReflected visits what a record may have been in the time that both the lag and the tokens allow.
func (t *total) eachReflected(l *life, visit func(history.Record)) {
	all := func(r history.Record) bool { visit(r); return false }
	if state, named := t.named[l]; named && l.states[state].until >= t.since {
		l.maySince(state, t.Done, all)
	} else {
		l.may(t.since, t.Done, all)
	}
}

// amounts returns what a counted record adds, or with nil one that is not counted.
func (t *total) amounts(r history.Record) []*big.Rat {
	amounts := []*big.Rat{big.NewRat(int64(min(len(r), 1)), 1)}
	for _, path := range t.Search.Sum {
		amount := new(big.Rat)
		if values := r.At(path); len(values) == 1 {
			if n, isNumber := rational(values[0]); isNumber {
				amount = n
			}
		}
		amounts = append(amounts, amount)
	}
	return amounts
}

func (t *total) check() {
	if len(t.Sums) != len(t.Search.Sum) {
		t.c.violate(Contract, t.Op, "the total has %d sums, and %d were asked for", len(t.Sums), len(t.Search.Sum))
		return
	}
	for i, text := range append([]string{fmt.Sprint(t.Count)}, t.Sums...) {
		what := "count"
		if i > 0 {
			what = "sum of " + t.Search.Sum[i-1]
		}
		if got, ok := new(big.Rat).SetString(text); !ok || got.Cmp(&t.least[i]) < 0 || got.Cmp(&t.most[i]) > 0 {
			t.c.violate(Totals, t.Op, "the %s is %s, and the records allow only from %s to %s (among those that changed: %s)",
				what, text, t.least[i].RatString(), t.most[i].RatString(), strings.Join(t.doubts, ", "))
			return
		}
	}
}
