package checker

import (
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// A ready index has no record that it cannot hold (P6). The store keeps them out by refusing
// writes and failing builds, and either would pass every other check if it were done without cause.

// unindexable reports whether a record surely is, and whether it may be. The two differ just at the limit of size.
func (x *index) unindexable(r history.Record) (surely, maybe bool) {
	if x.Name == history.Primary {
		return false, false
	}
	if slices.ContainsFunc(x.dotted, func(path string) bool { return len(r.At(path)) > 1 }) {
		return true, true
	}
	if !x.selects(r) {
		return false, false
	}
	if x.hasBadList(r) {
		return true, true
	}
	for _, variant := range x.variants(r) {
		is, mayBe := x.makesNoKey(variant)
		surely, maybe = surely || is, maybe || mayBe
	}
	return surely, maybe
}

func (x *index) makesNoKey(r history.Record) (surely, maybe bool) {
	if slices.ContainsFunc(x.indexed, func(path string) bool { return isCompound(r.Get(path)) }) {
		return true, true
	}
	var s size
	s.add(r, x.Partition, x.CaseInsensitive)
	s.add(r, x.order, false)
	return s.least > maxEntryKeyBytes, s.most > maxEntryKeyBytes
}

func (x *index) isUnindexable(r history.Record) bool {
	surely, _ := x.unindexable(r)
	return surely
}

func (x *index) mayBeUnindexable(r history.Record) bool {
	_, maybe := x.unindexable(r)
	return maybe
}

// checkIndexable holds an index, from its first answer to its drop, to having every record that it should.
func (c *checker) checkIndexable(x *index) {
	if x.table == nil || x.ready >= x.dropped {
		return
	}
	for _, l := range x.table.lives {
		whileReady := func(s *state) bool { return s.seen > x.ready && s.sure < x.dropped && x.isUnindexable(s.Record) }
		if slices.ContainsFunc(l.states, whileReady) || l.must(x.ready, x.ready, x.isUnindexable) {
			text := fmt.Sprintf("%s answers, though %s is unindexable%s", x.Name, l.key, c.timeline(l, x.ready, x.dropped))
			c.Violations = append(c.Violations, Violation{P6, max(x.ready, c.Start), text})
		}
	}
}

// checkInvalid demands a cause for each call to a random table that was refused as invalid.
func (c *checker) checkInvalid() {
	for _, t := range c.tables {
		if !t.Random {
			continue
		}
		for _, l := range t.lives {
			for _, w := range l.refused {
				refusable := func(old history.Record) bool {
					return inSomeReading(w, func(how reading) bool { return c.mayRefuse(t, w, old, how) })
				}
				if w.Failure == history.Invalid && !c.sharesID(w) && !l.may(w.Sent, w.Done, refusable) {
					c.violate(Contract, w, "a valid write must not get this error%s", c.timeline(l, w.Sent, w.Done))
				}
			}
		}
	}
	for _, op := range c.ops {
		if x := c.index(op.Table, op.Index); x != nil && op.Kind == history.KindQuery && op.Failure == history.Invalid &&
			!x.mayBeTooLarge(op.Search) && !c.maySumTwoValues(x, op) {
			c.violate(Contract, op, "a valid query must not get this error")
		}
	}
}

func (c *checker) mayRefuse(t *table, w *history.Op, old history.Record, how reading) bool {
	record, ok := how.outcome(w, old)
	refuses := func(x *index) bool { return x.table == t && w.Sent <= x.gone && x.mayBeUnindexable(record) }
	fails := (!ok || setsOnePathTwice(w)) && w.Kind == history.KindUpdate && (old != nil || w.Upsert) && (old == nil || !w.IfAbsent) && how.passes(w.Condition, old)
	return fails || slices.ContainsFunc(c.indexes, refuses)
}

func (x *index) mayBeTooLarge(search *history.Search) bool {
	var match size
	match.add(search.Match, x.Partition, x.CaseInsensitive)
	return slices.ContainsFunc([]*history.Bound{search.Lower, search.Upper}, func(b *history.Bound) bool {
		s := match
		if b != nil {
			s.add(b.Fields, x.Sort, false)
		}
		return s.most > maxEntryKeyBytes
	})
}

// checkFailure holds a failed build to its list: all on it are at fault, and unless it is full it lacks no unindexable record.
func (c *checker) checkFailure(f history.FailedBuild) {
	x := c.index(f.Table, f.Index)
	violate := func(format string, args ...any) {
		c.Violations = append(c.Violations, Violation{P6, f.Done, "the build of " + f.Index + " failed, " + fmt.Sprintf(format, args...)})
	}
	switch {
	case x == nil || x.table == nil:
		violate("but the history does not define it")
		return
	case x.ready != never:
		violate("though the index had been ready")
	case len(f.Unindexable)+len(f.Duplicates) == 0:
		violate("and names no record")
	}
	listed := map[*life]bool{}
	for _, key := range f.Unindexable {
		l := x.table.life(key)
		if listed[l] || !l.may(f.Sent, f.Done, x.mayBeUnindexable) {
			violate("and lists %s twice or without cause%s", l.key, c.timeline(l, f.Sent, f.Done))
		}
		listed[l] = true
	}
	for _, l := range x.table.lives {
		if len(listed) < api.MaxListed && !listed[l] && len(l.states) > 0 && l.must(f.Sent, f.Done, x.isUnindexable) {
			violate("and does not list %s, which is unindexable%s", l.key, c.timeline(l, f.Sent, f.Done))
		}
	}
	for _, d := range f.Duplicates {
		holds := (&unique{index: x, value: x.value(d.Match)}).heldBy
		owners := map[*life]bool{}
		for _, key := range d.Keys {
			owners[x.table.life(key)] = true
			if l := x.table.life(key); !l.may(f.Sent, f.Done, holds) {
				violate("but %s did not have %s%s", l.key, d.Match, c.timeline(l, f.Sent, f.Done))
			}
		}
		if len(owners) < 2 || !x.Unique {
			violate("but %s is no duplicate", d.Match)
		}
	}
}
