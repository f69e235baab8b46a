package check

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/history"
)

// index says what an index should hold, by its definition alone.
type index struct {
	history.Index
	table *table
	// order holds the fields that order a value's rows, and shown those that a row has.
	order, shown []string
	pages        []*history.Op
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
		x.shown = append(x.shown, name)
	}
	return x
}

func (x *index) add(op *history.Op) {
	switch {
	case op.Kind == history.KindDrop:
		x.dropped = min(x.dropped, op.Sent)
		if op.Failure == "" {
			x.gone = min(x.gone, op.Done)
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

// entry returns false for a record that the index does not hold.
func (x *index) entry(r history.Record) (entry, bool) {
	missing := func(name string) bool { return r[name] == nil }
	if !r.Has(x.Where) || slices.ContainsFunc(x.Partition, missing) || slices.ContainsFunc(x.Sort, missing) {
		return entry{}, false
	}
	return entry{x.value(r), encode(r, x.order)}, true
}

// value is the same for records with the same partition fields.
func (x *index) value(r history.Record) string {
	r = r.Pick(x.Partition...)
	for name, v := range r {
		if text, ok := v.(string); ok && x.CaseInsensitive {
			r[name] = strings.ToLower(text)
		}
	}
	return encode(r, x.Partition)
}

// match returns a record's entry if a search asks for it, whatever the page.
func (x *index) match(s *history.Search, r history.Record) (entry, bool) {
	e, ok := x.entry(r)
	return e, ok && e.value == x.value(s.Match) && x.within(s.Lower, e, 1) && x.within(s.Upper, e, -1) && passes(s.Filter, r)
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
	return encode(b.Fields, x.Sort[:len(b.Fields)])
}

// passes applies a filter. A checked workload filters only on fields that every record has.
func passes(filter []history.Condition, r history.Record) bool {
	for _, c := range filter {
		for name := range c.Than {
			order := strings.Compare(encode(r, []string{name}), encode(c.Than, []string{name}))
			if !accepts[c.Op][order+1] {
				return false
			}
		}
	}
	return true
}

// accepts says whether an operator accepts less, equal and greater.
var accepts = map[api.Condition_Op][3]bool{
	api.Condition_EQ: {false, true, false}, api.Condition_NE: {true, false, true},
	api.Condition_LT: {true, false, false}, api.Condition_LE: {true, true, false},
	api.Condition_GT: {false, false, true}, api.Condition_GE: {false, true, true},
}

// encode returns a string that sorts as the named fields do, in turn.
func encode(r history.Record, names []string) string {
	var out []byte
	for _, name := range names {
		switch v := r[name].(type) {
		case bool:
			out = append(out, map[bool]byte{false: 1, true: 2}[v])
		case int64:
			out = binary.BigEndian.AppendUint64(append(out, 3), uint64(v)^(1<<63))
		case string:
			out = append(append(append(out, 4), strings.ReplaceAll(v, "\x00", "\x00\x01")...), 0, 0)
		default:
			out = append(out, 0)
		}
	}
	return string(out)
}
