package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// A name may be dropped and created again. Each creation begins a lifetime, which
// the other checks see as a table or an index of its own, called "name#2". A call
// belongs to a lifetime by its times alone: what the store says of the table that
// served it is not trusted.

// lifetime is one table or one index, from its creation to its drop. With its true start and end,
//
//	from <= start <= sure    and    leaving <= seen <= end <= until
type lifetime struct {
	name                             string
	from, sure, leaving, seen, until time.Duration
	// For an index, table is the lifetime of its table. For a table, it is itself.
	table *lifetime
	index *history.Index
	// rows are those that any call got from a table.
	rows []history.Row
}

// lifetimes lists them by table and index name, oldest first.
type lifetimes map[[2]string][]*lifetime

func (ls lifetimes) latest(table, index string) *lifetime {
	if all := ls[[2]string{table, index}]; len(all) > 0 {
		return all[len(all)-1]
	}
	return nil
}

// during returns the lifetimes that may have answered a call.
func (ls lifetimes) during(op *history.Op) (found []*lifetime) {
	for _, l := range ls[[2]string{op.Table, op.Index}] {
		if l.from <= op.Done && op.Sent <= min(l.until, l.table.until) {
			found = append(found, l)
		}
	}
	return found
}

// endWith notes a call that ends the lifetime, if it succeeds: a drop, or the next creation.
func (l *lifetime) endWith(op *history.Op) {
	if l == nil {
		return
	}
	l.leaving = min(l.leaving, op.Sent)
	if op.Failure == "" {
		l.until = min(l.until, op.Done)
	}
}

// answered notes that the lifetime had begun by the end of a call, and not ended by its start.
func (l *lifetime) answered(op *history.Op) {
	l.sure, l.seen = min(l.sure, op.Done), max(l.seen, op.Sent)
}

// spans reports whether the lifetime lasted all through a call.
func (l *lifetime) spans(op *history.Op) bool {
	return l.sure < op.Sent && op.Done < max(l.seen, min(l.leaving, l.table.leaving))
}

// own returns a copy of a call that names the lifetime.
func (l *lifetime) own(op *history.Op) *history.Op {
	own := *op
	own.Table = l.table.name
	if l.index != nil {
		own.Index = l.name
	}
	return &own
}

// separateLifetimes replaces the calls to tables that the history itself created.
func (c *checker) separateLifetimes() {
	ls := c.findLifetimes()
	var kept, absences, doubts []*history.Op
	acknowledged := c.acknowledgedWrites(ls)
	for _, op := range c.ops {
		during := ls.during(op)
		switch {
		case ls.latest(op.Table, "") == nil:
			kept = append(kept, op)
		case op.Kind == history.KindCreate || op.Kind == history.KindDrop:
		case op.Failure == history.NotFound:
			absences = append(absences, op)
		case op.IsWrite() && (op.Failure == history.Unknown || op.Failure == "" && len(during) > 1):
			doubts = append(doubts, op)
		case len(during) == 1:
			l := during[0]
			if op.Answered() {
				l.answered(op)
				l.table.answered(op)
			}
			kept = append(kept, l.own(op))
		case len(during) == 0 && op.Answered():
			c.violate(promiseOf(op), op, "the call was answered by something that had been dropped, for nothing had this name during it")
		}
		for _, l := range during {
			l.table.rows = append(l.table.rows, op.Rows...)
		}
	}
	c.ops = slices.Concat(kept, c.placeAbsences(ls, absences), placeDoubts(ls, doubts, acknowledged))
	slices.SortStableFunc(c.ops, func(a, b *history.Op) int { return cmp.Compare(a.Sent, b.Sent) })
}

// promiseOf names the promise that a call breaks if it is wrong about whether its name exists.
func promiseOf(op *history.Op) Promise {
	if op.Index == "" {
		return P1
	}
	return P6
}

// findLifetimes also gives each its table or index.
func (c *checker) findLifetimes() lifetimes {
	ls, indexes := lifetimes{}, []*lifetime{}
	for _, op := range c.ops {
		if op.Kind != history.KindCreate && op.Kind != history.KindDrop {
			continue
		}
		ls.latest(op.Table, op.Index).endWith(op)
		id, parent := [2]string{op.Table, op.Index}, ls.latest(op.Table, "")
		l := &lifetime{name: fmt.Sprint(cmp.Or(op.Index, op.Table), "#", len(ls[id])+1), from: op.Sent, sure: never, leaving: never, seen: dawn, until: never}
		if op.Failure == "" {
			l.sure = op.Done
		}
		switch {
		case op.NewTable != nil:
			l.table = l
			c.tables = append(c.tables, &table{Table: history.Table{Name: l.name, Key: op.NewTable.Key}, byKey: map[string]*life{}, reused: true})
		case op.NewIndex != nil && parent != nil:
			l.table, l.index = parent, op.NewIndex
			indexes = append(indexes, l)
		default:
			continue
		}
		ls[id] = append(ls[id], l)
	}
	for _, l := range indexes {
		def := *l.index
		def.Table, def.Name, def.Online = l.table.name, l.name, true
		x := newIndex(def, c.table(def.Table))
		x.created, x.dropped, x.gone = l.from, min(l.leaving, l.table.leaving), min(l.until, l.table.until)
		c.indexes = append(c.indexes, x)
	}
	return ls
}

// placeAbsences keeps the "not found" answers that must be about a record, since
// the table outlasted them. So nobody may be told that a table is gone while it still serves others.
func (c *checker) placeAbsences(ls lifetimes, absences []*history.Op) (kept []*history.Op) {
	for _, op := range absences {
		for _, l := range ls.during(op) {
			switch {
			case !l.spans(op):
			case !op.Answered():
				c.violate(promiseOf(op), op, "%s was not found, though it existed before the call and after it", l.name)
			default:
				kept = append(kept, l.own(op))
			}
		}
	}
	return kept
}

// writeID is the same for all tries of a write, whichever table of its name they reach.
func writeID(try *history.Op) string {
	name, _, _ := strings.Cut(try.Table, "#")
	return fmt.Sprintf("%s %q %v %s", name, try.RequestID, try.Key, content(try))
}

// acknowledgedWrites returns, by writeID, the first try that succeeded. No other may have succeeded differently.
func (c *checker) acknowledgedWrites(ls lifetimes) map[string]*history.Op {
	acknowledged := map[string]*history.Op{}
	for _, try := range c.ops {
		if !try.IsWrite() || try.RequestID == "" || try.Failure != "" || ls.latest(try.Table, "") == nil {
			continue
		}
		switch first := acknowledged[writeID(try)]; {
		case first == nil:
			acknowledged[writeID(try)] = try
		case !sameToken(first.Token, try.Token):
			c.violate(P1, try, "two tries of one write both took effect\n  the other:\n    %s", c.describe(first))
		}
	}
	return acknowledged
}

// checkWrittenOnce finds the writes that were seen in two tables of one name, though no try was acknowledged.
func (c *checker) checkWrittenOnce() {
	seenIn := map[string]*table{}
	for _, t := range c.tables {
		for _, l := range t.lives {
			for _, s := range l.states {
				if !t.reused || s.write == nil || s.write.RequestID == "" {
					continue
				}
				if other := seenIn[writeID(s.write)]; other != nil && other != t {
					c.violate(P1, s.write, "the write took effect in both %s and %s", other.Name, t.Name)
				}
				seenIn[writeID(s.write)] = t
			}
		}
	}
}

// placeDoubts gives each write of unknown outcome, or to an unknown table, to every table that may have
// taken it. If some try was acknowledged, that is only a table of that try's time. Otherwise a try
// that is held up may reach the next table. A still later one gets it only if it shows there.
func placeDoubts(ls lifetimes, doubts []*history.Op, acknowledged map[string]*history.Op) (kept []*history.Op) {
	for _, op := range doubts {
		doubt, later := *op, 0
		doubt.Failure, doubt.Version, doubt.Token, doubt.Rows = history.Unknown, 0, "", nil
		shows := func(r history.Row) bool { return len(op.Fields) > 0 && r.Record.Has(op.Fields) }
		for _, l := range ls[[2]string{op.Table, ""}] {
			if l.from > op.Done {
				later++
			}
			heldUp := op.Failure == history.Unknown && (later == 1 || slices.ContainsFunc(l.rows, shows))
			possible := later == 0 || heldUp
			if try := acknowledged[writeID(op)]; try != nil {
				possible = slices.Contains(ls.during(try), l)
			}
			if op.Sent <= l.until && possible {
				kept = append(kept, l.own(&doubt))
			}
		}
	}
	return kept
}
