package checker

import (
	"iter"
	"slices"
	"time"
)

// A busy value has tens of thousands of stays, and as many pages. Nearly all the stays in a page's range began after
// it or ended before it, and neighbours mostly do so together. So they are passed over a run at a time.

const staysPerRun = 64

// span is the time outside which no stay of a run bears on a page.
type span struct{ from, until time.Duration }

// valueStays holds the stays of one value, by position.
type valueStays struct {
	all  []*stay
	runs []span
}

func newValueStays(all []*stay) valueStays {
	v, movedOn := valueStays{all: all}, map[*stay]bool{}
	for _, s := range all {
		movedOn[s.movedFrom] = true
	}
	for run := range slices.Chunk(all, staysPerRun) {
		whole := span{never, dawn}
		for _, s := range run {
			whole.from, whole.until = min(whole.from, s.from), max(whole.until, s.until)
			if movedOn[s] { // Its record may have stayed within the page.
				whole.until = never
			}
		}
		v.runs = append(v.runs, whole)
	}
	return v
}

// lasting yields the stays from a place on, but for some that had not begun at a time, or whose records had left the value by then.
func (v valueStays) lasting(first int, at time.Duration) iter.Seq[*stay] {
	return func(yield func(*stay) bool) {
		for i := first; i < len(v.all); i++ {
			if run := v.runs[i/staysPerRun]; run.from > at || run.until < at {
				i += staysPerRun - 1 - i%staysPerRun
			} else if !yield(v.all[i]) {
				return
			}
		}
	}
}
