package client

import (
	"context"
	"encoding/base64"
	"iter"
	"math"

	"github.com/ledgerline/ledgerline/api"
)

// Scan selects rows from all of a table or an index. The zero Scan selects every one.
// It is no snapshot, but a record that exists throughout comes exactly once.
type Scan struct {
	// With Segments above 1, it reads only this one of so many parts, of which the first is 0. Read them side by side.
	Segment, Segments int
	// These are as in [Query].
	Filter  []Condition
	Limit   int
	Full    bool
	Project []string
	Cursor  string
	// Inexact has the scan of an index read that index, and not its table, which is quicker by as much as the index is smaller.
	// It is off since the pages may then miss or repeat a row whose indexed fields change. Turn it on for a sparse index of a
	// large table. See journal/indexes/exact-walks.md.
	Inexact bool
}

// Scan yields every record, a page at a time, and stops after the first error.
func (t Table) Scan(ctx context.Context) iter.Seq2[Row, error] {
	const pageRows = 1000
	return t.ScanFor(ctx, Scan{Limit: pageRows})
}

// ScanFor yields the records that a scan selects.
func (t Table) ScanFor(ctx context.Context, s Scan) iter.Seq2[Row, error] {
	return t.Index("").ScanFor(ctx, s)
}

// ScanPage returns one page of them.
func (t Table) ScanPage(ctx context.Context, s Scan) (Page, error) {
	return t.Index("").ScanPage(ctx, s)
}

// ScanCount returns how many there are, without fetching them.
func (t Table) ScanCount(ctx context.Context, s Scan) (uint64, error) {
	return t.Index("").ScanCount(ctx, s)
}

// ScanFor is [Table.ScanFor] for the rows of an index. It does not wait for a session's writes.
func (x Index) ScanFor(ctx context.Context, s Scan) iter.Seq2[Row, error] {
	return paged(ctx, s.Cursor, func(cursor string) (Page, error) { return x.scan(ctx, s, cursor, false) })
}

// ScanPage returns one page of them.
func (x Index) ScanPage(ctx context.Context, s Scan) (Page, error) {
	return x.scan(ctx, s, s.Cursor, false)
}

// ScanCount returns how many there are, without fetching them.
func (x Index) ScanCount(ctx context.Context, s Scan) (uint64, error) {
	s.Limit = min(s.Limit, 0) // Pages of a given size would not add up, since rows move between them.
	return counted(ctx, s.Cursor, func(cursor string) (Page, error) { return x.scan(ctx, s, cursor, true) })
}

func (x Index) scan(ctx context.Context, s Scan, cursor string, count bool) (_ Page, err error) {
	if min(s.Limit, s.Segment, s.Segments) < 0 || max(s.Segment, s.Segments) > math.MaxInt32 {
		return Page{}, api.Errorf(api.Error_INVALID, "the limit or the segment is out of range")
	}
	req := &api.ScanRequest{
		Table: x.table.name, Index: x.name, Segment: uint32(s.Segment), Segments: uint32(s.Segments),
		Limit: uint32(min(s.Limit, math.MaxInt32)), Full: s.Full, Project: s.Project, Count: count, Inexact: s.Inexact,
	}
	if req.Cursor, err = base64.RawURLEncoding.DecodeString(cursor); err != nil {
		return Page{}, api.Errorf(api.Error_INVALID, "the cursor is damaged: pass it on exactly as the last page returned it")
	}
	if req.Filter, err = all(s.Filter); err != nil {
		return Page{}, err
	}
	reply, err := x.table.client.Scan(ctx, req)
	if err != nil {
		return Page{}, err
	}
	page := newPage(reply.Records, reply.Versions, base64.RawURLEncoding.EncodeToString(reply.Cursor), reply.LagMs, reply.Count)
	page.StoppedEarly, page.inexact = reply.StoppedEarly, reply.Inexact
	return page, nil
}
