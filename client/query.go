package client

import (
	"context"
	"iter"
	"math"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// Query selects rows of an index. Only Match is required.
type Query struct {
	// Match has a value for every partition field.
	Match any
	// Lower and Upper limit the range of the sort fields.
	Lower, Upper Bound
	// Filter holds conditions on any fields, which must all be met.
	Filter     []Condition
	Descending bool
	// Limit is the size of a page: 100 unless set, and 1,000 at most.
	Limit int
	// Full asks for whole, current records, instead of the fields that the index keeps.
	// It saves a get for each row. The gain was not measured. It is off since every row is then read at its base shard. Turn it on if the
	// index lacks a field that you need, or its fields must not lag. See journal/marks-or-checks.md.
	Full bool
	// Cursor resumes after the page that returned it.
	Cursor string
	// Tokens name writes that the rows must reflect, besides those of the session.
	Tokens []string
}

// Bound is one end of a range. The zero Bound leaves that end open.
type Bound struct {
	// Fields has the first one or more sort fields.
	Fields    any
	Exclusive bool
}

// Condition compares a field with a value.
type Condition struct {
	Field string
	Op    api.Condition_Op
	Value any
}

// The comparisons of a [Condition]. An absent field counts as null.
const (
	Equal          = api.Condition_EQ
	NotEqual       = api.Condition_NE
	Less           = api.Condition_LT
	LessOrEqual    = api.Condition_LE
	Greater        = api.Condition_GT
	GreaterOrEqual = api.Condition_GE
)

// Lookup fills in the record that has a value of a unique index and returns its
// version, or fails with [ErrNotFound]. It is always current, and needs no token, but a session's waits for its writes as any query does.
// On any other index it reads the first record that matches. If thousands of stale entries come before that, a session's
// lookup fails with [ErrNotCurrent]: it would take several pages, and the session's record could move past them unseen.
func (x Index) Lookup(ctx context.Context, match, into any) (version uint64, err error) {
	for q := (Query{Match: match, Limit: 1, Full: true}); ; {
		page, err := x.Page(ctx, q)
		switch {
		case err != nil:
			return 0, err
		case len(page.Rows) > 0:
			return page.Rows[0].Version, page.Rows[0].Decode(into)
		case page.Cursor == "":
			return 0, api.Errorf(api.Error_NOT_FOUND, "no record has that value in index %q", x.name)
		case x.table.session != nil && x.table.session.tokenFor(x.table.name) != "":
			return 0, api.Errorf(api.Error_NOT_CURRENT, "index %q has too many stale entries of that value for a lookup to reflect the session's writes", x.name)
		}
		q.Cursor = page.Cursor
	}
}

// Query yields every row, a page at a time, and stops after the first error.
// A row whose sort fields change between two pages may be in both or in neither, even with a token.
func (x Index) Query(ctx context.Context, q Query) iter.Seq2[Row, error] {
	return paged(q.Cursor, func(cursor string) (Page, error) {
		next := q
		next.Cursor = cursor
		return x.Page(ctx, next)
	})
}

// Page returns one page of rows. Only a page without a cursor is the last, even if it is empty.
func (x Index) Page(ctx context.Context, q Query) (Page, error) {
	req, err := q.request()
	if err != nil {
		return Page{}, err
	}
	req.Table, req.Index = x.table.name, x.name
	query := x.table.client.Query
	if x.table.session != nil {
		query = x.table.session.query
	}
	reply, err := query(ctx, req)
	if err != nil {
		return Page{}, err
	}
	return Page{
		Rows: rows(reply.Records, reply.Versions), Cursor: reply.Cursor, StoppedEarly: reply.StoppedEarly,
		Lag: time.Duration(reply.GetLagMs()) * time.Millisecond, LagKnown: reply.LagMs != nil,
	}, nil
}

func (q Query) request() (_ *api.QueryRequest, err error) {
	if q.Limit < 0 {
		return nil, api.Errorf(api.Error_INVALID, "the limit may not be negative")
	}
	req := &api.QueryRequest{
		Descending: q.Descending, Limit: uint32(min(q.Limit, math.MaxInt32)), Full: q.Full, Cursor: q.Cursor, Tokens: q.Tokens,
	}
	if req.Match, err = document(q.Match); err != nil {
		return nil, err
	}
	if req.Lower, err = q.Lower.request(); err != nil {
		return nil, err
	}
	if req.Upper, err = q.Upper.request(); err != nil {
		return nil, err
	}
	for _, c := range q.Filter {
		doc, err := record.Marshal(Fields{c.Field: c.Value})
		if err != nil {
			return nil, err
		}
		value, _ := doc.Get(c.Field)
		req.Filter = append(req.Filter, &api.Condition{Field: c.Field, Op: c.Op, Value: value})
	}
	return req, nil
}

func (b Bound) request() (*api.Bound, error) {
	if b.Fields == nil {
		return nil, nil
	}
	fields, err := document(b.Fields)
	return &api.Bound{Fields: fields, Exclusive: b.Exclusive}, err
}
