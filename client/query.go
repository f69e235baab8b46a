package client

import (
	"context"
	"iter"
	"math"

	"github.com/ledgerline/ledgerline/api"
)

// Query selects rows of an index, or of one partition of a table. Only Match is required.
type Query struct {
	// Match has a value for every partition field.
	Match any
	// Lower and Upper limit the range of the sort fields.
	Lower, Upper Bound
	// Prefix has the first one or more sort fields. Rows agree with all but the last, and begin with that.
	Prefix any
	// Filter holds conditions on any fields, which must all be met. A page may then be short, or empty, though it has a cursor.
	Filter     []Condition
	Descending bool
	// Limit is the size of a page: 100 unless set, and 1,000 at most.
	Limit int
	// Full asks for whole, current records, instead of the fields that the index keeps.
	// It saves a get for each row. The gain was not measured. It is off since every row is then read at its base shard. Turn it on if the
	// index lacks a field that you need, or its fields must not lag. See journal/indexes/marks-or-checks.md.
	Full bool
	// Project, unless nil, keeps only the values at these paths.
	Project []string
	// After, in place of a cursor, has the key and the indexed fields of a row. The page begins after it, as a new walk.
	After any
	// Cursor is a page's Cursor, to go on after that page, or its PreviousCursor, to get the page before it.
	Cursor string
	// Tokens name writes that the rows must reflect, besides those of the session.
	Tokens []string
	// Consistent has the rows reflect every write that was acknowledged before the call, without its token. It is off since the index must
	// first ask every shard of its table. Turn it on where the tokens cannot be had. See journal/indexes/consistent-queries.md.
	Consistent bool
	// Inexact goes on from a cursor even if a row has moved across it, instead of failing. It is off since the walk may then miss or
	// repeat that row. Turn it on to page through a list whose order keeps changing. See journal/indexes/exact-walks.md.
	Inexact bool

	sum []string
}

// Bound is one end of a range. The zero Bound leaves that end open.
type Bound struct {
	// Fields has the first one or more sort fields.
	Fields    any
	Exclusive bool
}

// Lookup fills in the record that has a value of a unique index and returns its
// version, or fails with [ErrNotFound]. It is always current, and needs no token, but a session's waits for its writes as any query does.
// On any other index it reads the first record that matches. If thousands of stale entries come before that, a session's
// lookup fails with [ErrNotCurrent]: it would take several pages, and the session's record could move past them unseen.
// So does any other lookup, if it then finds none.
func (x Index) Lookup(ctx context.Context, match, into any) (version uint64, err error) {
	for q := (Query{Match: match, Limit: 1, Full: true}); ; {
		page, err := x.Page(ctx, q)
		switch {
		case err != nil:
			return 0, err
		case len(page.Rows) > 0:
			return page.Rows[0].Version, page.Rows[0].Decode(into)
		case page.Cursor == "" && q.Cursor == "":
			return 0, api.Errorf(api.Error_NOT_FOUND, "no record has that value in index %q", x.name)
		case page.Cursor == "", x.table.session != nil && x.table.session.tokenFor(x.table.name) != "":
			return 0, api.Errorf(api.Error_NOT_CURRENT, "index %q has too many stale entries of that value for a lookup to be sure; try again", x.name)
		}
		q.Cursor, q.Inexact = page.Cursor, true // Any row will do, and finding none is an error anyway.
	}
}

// Query yields every row, a page at a time, and stops after the first error.
// A record that matches throughout comes exactly once. If a row has moved across the cursor between two pages, the walk ends
// with [ErrCursorExpired], or with [ErrNotCurrent] if it has tokens, as a session's may. Begin it again, or set Inexact.
func (x Index) Query(ctx context.Context, q Query) iter.Seq2[Row, error] {
	return paged(ctx, q.Cursor, func(cursor string) (Page, error) {
		next := q
		if next.Cursor = cursor; cursor != q.Cursor {
			next.After = nil
		}
		return x.Page(ctx, next)
	})
}

// Page returns one page of rows. Only a page without a cursor is the last, even if it is empty.
func (x Index) Page(ctx context.Context, q Query) (Page, error) { return x.page(ctx, q, false) }

// Count returns how many rows there are in all the query's pages, without fetching them. It is no snapshot,
// but a record that matches all along is counted once, however its sort fields change.
func (x Index) Count(ctx context.Context, q Query) (uint64, error) {
	totals, err := x.Totals(ctx, q)
	return totals.Count, err
}

// Query yields the records of one partition, in the order of their keys. It is always current.
func (t Table) Query(ctx context.Context, q Query) iter.Seq2[Row, error] {
	return t.Index("").Query(ctx, q)
}

// Page returns one page of [Table.Query].
func (t Table) Page(ctx context.Context, q Query) (Page, error) { return t.Index("").Page(ctx, q) }

// Count is [Index.Count] for one partition of the table.
func (t Table) Count(ctx context.Context, q Query) (uint64, error) { return t.Index("").Count(ctx, q) }

func (x Index) page(ctx context.Context, q Query, count bool) (Page, error) {
	req, err := q.request()
	if err != nil {
		return Page{}, err
	}
	req.Table, req.Index, req.Count = x.table.name, x.name, count
	query := x.table.client.Query
	if x.table.session != nil {
		query = x.table.session.query
	}
	reply, err := query(ctx, req)
	if err != nil {
		return Page{}, err
	}
	page := newPage(reply.Records, reply.Versions, reply.Cursor, reply.LagMs, reply.Count)
	page.StoppedEarly, page.PreviousCursor, page.inexact = reply.StoppedEarly, reply.PreviousCursor, reply.Inexact
	page.sums = reply.Sums
	return page, nil
}

func (q Query) request() (_ *api.QueryRequest, err error) {
	if q.Limit < 0 {
		return nil, api.Errorf(api.Error_INVALID, "the limit may not be negative")
	}
	req := &api.QueryRequest{
		Descending: q.Descending, Limit: uint32(min(q.Limit, math.MaxInt32)), Full: q.Full, Project: q.Project, Cursor: q.Cursor, Tokens: q.Tokens,
		Inexact: q.Inexact, Sum: q.sum, Consistent: q.Consistent,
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
	if req.Prefix, err = document(q.Prefix); err != nil {
		return nil, err
	}
	if req.After, err = document(q.After); err != nil {
		return nil, err
	}
	filter, err := all(q.Filter)
	req.Filter = filter.Conjuncts()
	return req, err
}

func (b Bound) request() (*api.Bound, error) {
	if b.Fields == nil {
		return nil, nil
	}
	fields, err := document(b.Fields)
	return &api.Bound{Fields: fields, Exclusive: b.Exclusive}, err
}
