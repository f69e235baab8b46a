package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// index says what an index should hold, by its definition alone.
type index struct {
	history.Index
	table *table
	// order holds the fields that order a value's rows, and shown those that a row has.
	order, shown []string
	// indexed holds the partition and sort fields, and dotted those of them, of the where and of the kept sums, that have a dot.
	indexed, dotted                      []string
	pages, totals, scans, refusedCursors []*history.Op
	remakes                              []history.Remake
	// The promises hold from ready to dropped.
	ready, dropped time.Duration
	// It may refuse duplicates only from created to gone.
	created, gone time.Duration
}

// entry is a record's place in an index.
type entry struct{ value, position string }

func newIndex(def history.Index, t *table) *index {
	x := &index{Index: def, table: t, ready: dawn, dropped: never, created: dawn, gone: never}
	if def.Online {
		x.ready = never
	}
	if t != nil {
		x.order = slices.Concat(def.Sort, t.Key)
	}
	x.shown = slices.Concat(x.order, def.Partition, def.Include)
	for name := range def.Where {
		x.shown, x.dotted = append(x.shown, name), append(x.dotted, name)
	}
	x.indexed = slices.Concat(def.Partition, def.Sort)
	x.dotted = slices.DeleteFunc(slices.Concat(x.dotted, x.indexed, def.KeptSums), func(path string) bool { return !strings.Contains(path, ".") })
	return x
}

func (x *index) add(op *history.Op) {
	switch {
	case op.Kind == history.KindDrop:
		x.dropped = min(x.dropped, op.Sent)
		if op.Failure == "" {
			x.gone = min(x.gone, op.Done)
		}
	case refusesCursor(op):
		x.refusedCursors = append(x.refusedCursors, op)
	case op.Failure == "" && op.Kind == history.KindIndexScan:
		x.scans, x.ready = append(x.scans, op), min(x.ready, op.Done)
	case op.Failure == "" && op.Search != nil && op.Search.Count:
		if x.ready = min(x.ready, op.Done); !op.StoppedEarly && op.Cursor == "" {
			x.totals = append(x.totals, op)
		}
	case op.Failure == "":
		x.pages = append(x.pages, op)
		x.ready = min(x.ready, op.Done)
	}
}

// blame names the promise that a wrong answer of this index breaks.
func (x *index) blame(p Promise) Promise {
	if x.Online {
		return P6
	}
	return p
}

// selects reports whether a record should have an entry.
func (x *index) selects(r history.Record) bool {
	for path, want := range x.Where {
		if !equal(r.Get(path), want) {
			return false
		}
	}
	return !slices.ContainsFunc(x.indexed, func(path string) bool { return r.Get(path) == nil })
}

// entry returns false for a record that the index does not hold under a value.
func (x *index) entry(r history.Record, value string) (entry, bool) {
	for _, variant := range x.held(r) {
		if x.value(variant) == value {
			return entry{value, encode(r, x.order)}, true
		}
	}
	return entry{}, false
}

// value is the same for records with the same partition fields.
func (x *index) value(r history.Record) string {
	var out []byte
	for _, path := range x.Partition {
		v := r.Get(path)
		if text, ok := v.(string); ok && x.CaseInsensitive {
			v = caseless(text)
		}
		out = appendValue(out, v)
	}
	return string(out)
}

// match returns a record's entry if a query asks for it, whatever the page.
func (x *index) match(query *history.Op, r history.Record) (entry, bool) {
	e, ok := x.inRange(query.Search, r)
	return e, ok && !mayFail(query, query.Search.Filter, r)
}

// mayMatch differs from match only while the data format rises, when a filter can be read in two ways.
func (x *index) mayMatch(query *history.Op, r history.Record) (entry, bool) {
	e, ok := x.inRange(query.Search, r)
	return e, ok && mayPass(query, query.Search.Filter, r)
}

func (x *index) inRange(s *history.Search, r history.Record) (entry, bool) {
	e, ok := x.entry(r, x.value(s.Match))
	return e, ok && x.within(s.Lower, e, 1) && x.within(s.Upper, e, -1)
}

func (x *index) within(b *history.Bound, e entry, side int) bool {
	if b == nil {
		return true
	}
	prefix := x.prefix(b)
	if strings.HasPrefix(e.position, prefix) {
		return !b.Exclusive
	}
	return strings.Compare(e.position, prefix) == side
}

// prefix is how the positions that equal a bound begin.
func (x *index) prefix(b *history.Bound) string {
	if b == nil {
		return ""
	}
	given := slices.DeleteFunc(slices.Clone(x.Sort), func(path string) bool { return b.Fields.Get(path) == nil })
	return encode(b.Fields, given)
}
