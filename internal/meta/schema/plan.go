package schema

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// DefaultLimit is the size of a page when the request names none.
	DefaultLimit = 100
	// MaxLimit bounds a page. A request for more gets this many, and a cursor.
	MaxLimit = 1000
	// MaxPageBytes is the size past which a page takes no further row.
	MaxPageBytes = 2 << 20
	// MaxLookBack is how long an index shard remembers the records that have left it for other values.
	MaxLookBack = time.Minute
)

// PageLimit returns the number of rows that a request for limit rows gets.
func PageLimit(limit uint32) int {
	if limit == 0 {
		return DefaultLimit
	}
	return int(min(limit, MaxLimit))
}

// Plan is a checked query: which entries to read, and in which order.
type Plan struct {
	// Value is the encoded partition fields.
	Value []byte
	// The keys still to be read lie in [Lo, Hi). Lo <= Hi, and all begin with Value.
	Lo, Hi []byte
	// Descending is the order in which they are read. A page that goes back is read against its query's order.
	Descending bool
	Limit      int
	// A page ends with the row that brings it to MaxBytes.
	MaxBytes int
	// Whole asks for whole, current records instead of the entries' fields.
	Whole bool
	// Total asks for the number of rows in all of the range.
	Total bool
	// Consistent asks for every write that has been acknowledged.
	Consistent bool
	// Sum has the paths whose numbers a count adds up.
	Sum []string
	// Format is the cluster's data format, which settles what the filter means.
	Format uint32
	// LookBack also asks for the records that have left the range for another value within so long.
	LookBack time.Duration
	// MaxChecked, unless 0, lowers how many rows an index's page checks before it stops early.
	MaxChecked int

	// start is where the page begins. It has no key on a first page.
	start cursor
	// resumes says that a cursor gave the start, and exact that rows may move and the caller must be told.
	resumes, exact bool
	// These are Lo and Hi as they were before the cursor narrowed them.
	wholeLo, wholeHi []byte

	count   bool
	project []string
	// span is only for a scan, which has no Value.
	span   *api.HashSpan
	index  *Index
	filter *api.Condition
	work   int
}

// Plan checks a query, but for its tokens.
func (x *Index) Plan(q *api.QueryRequest) (_ *Plan, err error) {
	defer contain.Panic(contain.As(&err))
	value, err := x.AppendValue(make([]byte, 0, 2*len(q.GetMatch())), q.GetMatch()) // with room for its end
	if err != nil {
		return nil, err
	}
	value, room := slices.Clip(value), value[len(value):]
	p := &Plan{
		Value: value, Lo: value, Hi: keys.PrefixEndIn(room, value),
		Descending: q.Descending, Consistent: q.Consistent, index: x,
	}
	if q.Lower != nil {
		p.Lo, err = p.edge(q.Lower.Fields, q.Lower.Exclusive)
		if err != nil {
			return nil, within("the range's lower end", err)
		}
	}
	if q.Upper != nil {
		p.Hi, err = p.edge(q.Upper.Fields, !q.Upper.Exclusive)
		if err != nil {
			return nil, within("the range's upper end", err)
		}
	}
	if err := cmp.Or(p.setPrefix(q.Prefix), p.setAfter(q.After), p.setRows(q, q.Where()), p.setSum(q.Sum), p.resume(q.Cursor)); err != nil {
		return nil, err
	}
	if bytes.Compare(p.Lo, p.Hi) > 0 {
		p.Hi = p.Lo
	}
	if p.Total = q.Count && q.Total; p.Total {
		p.LookBack = 0 // A total follows the rows that move by itself.
	}
	p.exact = !q.Inexact && p.LookBack == 0 && x.OrderBit() != 0
	return p, nil
}

// edge returns the key just before, or just after, all entries with the given sort fields.
func (p *Plan) edge(fields record.Doc, after bool) ([]byte, error) {
	def := p.index.def
	if len(def.Sort) == 0 {
		return nil, invalid("this index has no sort order: use a filter")
	}
	fields, err := flatten(fields, def.Sort)
	if err != nil {
		return nil, err
	}
	count := 0
	for range fields.All() {
		count++
	}
	key, err := appendFields(p.Value, def.Sort[:max(count, 1)], fields, exactText)
	switch {
	case err != nil:
		return nil, err
	case len(key) > p.index.maxKeyBytes:
		return nil, invalid("too large: its size may be at most %d bytes", p.index.maxKeyBytes)
	case after:
		return keys.PrefixEnd(key), nil
	}
	return key, nil
}

// Filtered reports whether Accepts can refuse a record.
func (p *Plan) Filtered() bool { return p.filter != nil }

// Accepts reports whether a whole record passes the filter. It fails if that is too much work.
func (p *Plan) Accepts(doc record.Doc) (bool, error) {
	e := expr.Evaluator{Format: p.Format}
	holds, err := e.Holds(p.filter, doc)
	p.work += e.Work
	return holds, err
}

// skipThrough narrows the plan to what follows a key.
func (p *Plan) skipThrough(last []byte) {
	if p.Descending && bytes.Compare(last, p.Hi) < 0 {
		p.Hi = last
	}
	if !p.Descending && bytes.Compare(last, p.Lo) >= 0 {
		p.Lo = append(last, 0)
	}
}
