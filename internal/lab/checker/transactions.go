package checker

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// cycles.go finds transactions that overlap. This file finds those that take effect in part.

// checkConserved sums a table's conserved field in each answer that shows all its records at one instant.
func (c *checker) checkConserved(t *table) {
	if t.Conserved == "" {
		return
	}
	type snapshot struct {
		records int
		sum     int64
	}
	snapshots := map[string]snapshot{}
	for _, l := range t.lives {
		for _, r := range l.reads {
			s := snapshots[r.op.Transaction]
			s.records, s.sum = s.records+1, s.sum+t.amount(r.Record)
			if snapshots[r.op.Transaction] = s; r.op.Transaction != "" && s.records == len(t.lives) && s.sum != 0 {
				c.violate(Serializable, r.op, "a transactional get of all of %s finds that %s sums to %d%s",
					t.Name, t.Conserved, s.sum, c.list(c.parts[r.op.Transaction]))
			}
		}
	}
	for _, scan := range t.scans {
		var sum int64
		for _, row := range scan.Rows {
			sum += t.amount(row.Record)
		}
		if (scan.Audit || scan.Restored) && sum != 0 {
			c.violate(Serializable, scan, "%s sums to %d", t.Conserved, sum)
		}
	}
}

func (t *table) amount(r history.Record) int64 {
	n, _ := r[t.Conserved].(int64)
	return n
}

// checkConservedCuts takes a whole feed. A restore to any of its commit times must conserve the field.
func (c *checker) checkConservedCuts(f *history.Feed, t *table) {
	moved := map[int64]int64{}
	for _, change := range f.Changes {
		moved[change.TimeUs] += t.amount(change.Record) - t.amount(change.Old)
	}
	for _, change := range f.Changes {
		if by := moved[change.TimeUs]; by != 0 {
			c.violateFeed(f, change, "changes the sum of %s by %d at commit time %d", t.Conserved, by, change.TimeUs)
			return
		}
	}
}

// checkChangeOf wants all the changes of a transaction, in any feed, to have one commit time and one id.
func (c *checker) checkChangeOf(w *history.Op, f *history.Feed, change history.Change) {
	if w == nil || change.TimeUs == 0 {
		return
	}
	first, known := c.firstChanges[w.Transaction]
	switch {
	case (w.Transaction == "") != (change.Transaction == ""):
		c.violateFeed(f, change, "gives the transaction %q for a change by%s", change.Transaction, c.list([]*history.Op{w}))
	case w.Transaction == "":
	case !known:
		c.firstChanges[w.Transaction] = change
	case first.TimeUs != change.TimeUs || first.Transaction != change.Transaction:
		c.violateFeed(f, change, "divides a transaction: %v has the time %d and the id %s, but %v has %d and %s",
			change.Key, change.TimeUs, change.Transaction, first.Key, first.TimeUs, first.Transaction)
	}
}

// joinTransfers makes one step of those in which a transaction takes a value from one record and gives it to another.
// So nobody may find it without an owner in between. Each of the steps says whether its record then has the value.
func joinTransfers(steps []ownerChange) []step[owners] {
	var joined []step[owners]
	places := map[string]int{}
	for _, s := range steps {
		transaction := cmp.Or(s.op, &history.Op{}).Transaction
		at, known := places[transaction]
		if !known || transaction == "" {
			places[transaction], joined = len(joined), append(joined, s.step)
			continue
		}
		first, second := s.step, joined[at]
		if s.holds {
			first, second = second, first
		}
		both := func(o owners) (owners, bool) {
			o, firstFits := first.apply(o)
			o, secondFits := second.apply(o)
			return o, firstFits && secondFits
		}
		from, to := max(first.from, second.from), min(first.to, second.to)
		joined[at] = change(from, to, both, first.what+" and "+second.what, s.op)
	}
	return joined
}

// ownerChange is a step after which some record has a value, or does not.
type ownerChange struct {
	step[owners]
	holds bool
}

// wantedTwice reports whether another part of a write's transaction sets the same unique value.
func (c *checker) wantedTwice(w *history.Op, u *unique) bool {
	return slices.ContainsFunc(c.parts[w.Transaction], func(other *history.Op) bool {
		hasIt := func(variant history.Record) bool { return u.index.value(variant) == u.value }
		return other.RequestID != w.RequestID && other.Table == w.Table &&
			slices.ContainsFunc(u.index.variants(other.Fields), hasIt)
	})
}
