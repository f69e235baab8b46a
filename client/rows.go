package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// ErrInexact comes together with a count that may have missed or doubled a row that moved. Only a long count of an
// index has it, and only until the cluster's upgrade from 0.1.0 has ended, or if it is Inexact and its key may not scan.
var ErrInexact = errors.New("so long a count may miss or double a row that moves, until the cluster's upgrade ends or if it is inexact")

// Row is one result of a scan or a query.
type Row struct {
	Record record.Doc
	// Version is 0 if the row has only the fields that an index keeps.
	Version uint64
}

// Decode fills in a struct or a map.
func (r Row) Decode(into any) error { return record.Unmarshal(r.Record, into) }

// Page is one reply to a query or a scan.
type Page struct {
	Rows []Row
	// Cursor leads to the next page, and is empty on the last.
	Cursor string
	// PreviousCursor leads to the page before, whose rows are in the same order.
	// It is empty on a query's first page, and in a scan.
	PreviousCursor string
	// StoppedEarly says that the page has examined as much as one may. It may be short or empty, and is not the last.
	StoppedEarly bool
	// Lag bounds the age of any write that the page may lack, if LagKnown.
	// However large it is, no row is there that had stopped matching.
	Lag      time.Duration
	LagKnown bool

	count   uint64
	sums    []string
	inexact bool
}

func newPage(records [][]byte, versions []api.LSN, cursor string, lagMs *uint32, count uint64) Page {
	page := Page{Rows: rows(records, versions), Cursor: cursor, LagKnown: lagMs != nil, count: count}
	if page.LagKnown {
		page.Lag = time.Duration(*lagMs) * time.Millisecond
	}
	return page
}

// Decode returns rows as values of the application's type.
func Decode[T any](rows []Row) ([]T, error) {
	values := make([]T, len(rows))
	for i, row := range rows {
		if err := row.Decode(&values[i]); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// As yields the rows of a scan or a query as values of the application's type,
// and stops after the first error.
func As[T any](rows iter.Seq2[Row, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for row, err := range rows {
			var value T
			if err == nil {
				err = row.Decode(&value)
			}
			if !yield(value, err) || err != nil {
				return
			}
		}
	}
}

func rows(records [][]byte, versions []api.LSN) []Row {
	all := make([]Row, len(records))
	for i, doc := range records {
		all[i].Record = doc
		if i < len(versions) {
			all[i].Version = uint64(versions[i])
		}
	}
	return all
}

// paged yields the rows of one page after another.
func paged(ctx context.Context, first string, read func(cursor string) (Page, error)) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for cursor := first; ; {
			page, err := nextPage(ctx, cursor != first, func() (Page, error) { return read(cursor) })
			if err != nil {
				yield(Row{}, err)
				return
			}
			for _, row := range page.Rows {
				if !yield(row, nil) {
					return
				}
			}
			cursor = page.Cursor
			if cursor == "" {
				return
			}
		}
	}
}

// maxPageWaits bounds how often one page of a walk is asked for again.
const maxPageWaits = 10

// nextPage reads a page. Once a walk is under way it waits out a refusal that says for how long, as that of a key's rate does.
// The caller has no cursor to go on from, and a walk that began again would meet the same refusal.
func nextPage[P any](ctx context.Context, underWay bool, read func() (P, error)) (P, error) {
	for waits := 0; ; waits++ {
		page, err := read()
		refusal, _ := errors.AsType[*api.Error](err)
		if !underWay || refusal.GetCode() != api.Error_OVERLOADED || refusal.RetryAfterMs == 0 || waits == maxPageWaits {
			return page, err
		}
		select {
		case <-time.After(time.Duration(refusal.RetryAfterMs) * time.Millisecond):
		case <-ctx.Done():
			return page, err
		}
	}
}

// counted adds up the counts of one page after another.
func counted(ctx context.Context, first string, read func(cursor string) (Page, error)) (total uint64, doubt error) {
	for cursor := first; ; {
		page, err := nextPage(ctx, cursor != first, func() (Page, error) { return read(cursor) })
		if err != nil {
			return 0, err
		}
		if page.inexact {
			doubt = ErrInexact
		}
		if total, cursor = total+page.count, page.Cursor; cursor == "" {
			return total, doubt
		}
	}
}
