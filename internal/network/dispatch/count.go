package dispatch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// A count without a limit has each record that matches all along exactly once, also over several calls. The pages of
// an index cannot be added up for that, since a row may move from one into another. So an index is counted in one reply of
// its shard, or else by a census of its table (schema/census.go). journal/indexes/one-reading.md has the alternatives.
// A caller who may not scan the table gets the pages of a walk instead, which fails if a row crosses its cursor.
//
// A node of data format 4 cannot go on with a census. Until the format rises, one that does not end within its first call
// is therefore dropped, and the index's pages are added up, as such a node does with every count. The replies say so.

func countsAllPages(req *api.QueryRequest) bool { return req.Count && (req.Limit == 0 || req.Total) }

type scanCheckKey struct{}

// WithScanCheck is for a node that counts on a caller's behalf. A census scans the table, and its cursors hold the keys of any
// records, so the count begins none if mayScan refuses. Shards check a client's own scans.
func WithScanCheck(ctx context.Context, mayScan func(context.Context) error) context.Context {
	return context.WithValue(ctx, scanCheckKey{}, mayScan)
}

// countPage counts the rows in one page of a table, and returns the cursor of the next.
type countPage func(ctx context.Context, cursor []byte) (rows schema.Tally, next []byte, _ error)

// addUp counts pages for as long as it may. The cursor that it returns is empty if it has counted the last.
func addUp(b *budget, cursor []byte, count countPage) (total schema.Tally, _ []byte, _ error) {
	for {
		rows, next, err := count(b.context(), cursor)
		if err != nil && b.mayStopEarly() && !isForbidden(err) {
			return total, cursor, nil
		} else if err != nil {
			return schema.Tally{}, nil, err
		}
		total.Add(rows)
		cursor, b.advanced = next, true
		if len(cursor) == 0 || b.searchedEnough() {
			return total, cursor, nil
		}
	}
}

func (d *Dispatcher) count(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	b := d.newBudget(ctx)
	defer b.release()
	req = req.CloneVT()
	req.Limit, req.Total, req.MaxBytes = schema.MaxLimit, false, 0
	if req.Index == "" {
		return d.countPages(b, req)
	}
	if schema.IsCensusCursor(req.Cursor) {
		return d.census(b, req)
	}
	if _, _, err := d.indexOf(b.context(), req); err != nil { // A new client has yet to learn the format.
		return nil, err
	}
	req.Total = version.Has(d.View().Format, version.ExactCounts)
	if !req.Total && req.Cursor != "" {
		return d.countPages(b, req)
	}
	page, err := d.page(b.context(), req)
	if err != nil {
		return nil, err
	}
	if page.Cursor != "" || page.StoppedEarly {
		switch counted, err := d.census(b, req); {
		case isForbidden(err):
			req.Total, b.advanced = false, false
			return d.countPages(b, req)
		case req.Total || counted.GetCursor() == "":
			return counted, err
		}
	}
	goesOn := page.Cursor != ""
	return &api.QueryReply{Count: page.Count, Sums: page.Sums, Cursor: page.Cursor, StoppedEarly: goesOn, Inexact: goesOn, LagMs: page.LagMs}, nil
}

func isForbidden(err error) bool { return err != nil && asError(err).Code == api.Error_FORBIDDEN }

func (d *Dispatcher) countPages(b *budget, req *api.QueryRequest) (*api.QueryReply, error) {
	lag := new(uint32)
	total, cursor, err := addUp(b, []byte(req.Cursor), func(ctx context.Context, cursor []byte) (schema.Tally, []byte, error) {
		asked := req.CloneVT() // A try that was withdrawn from a shard on this node may still hold the last request.
		asked.Cursor = string(cursor)
		page, err := d.page(ctx, asked)
		if err != nil {
			return schema.Tally{}, nil, err
		}
		lag = greaterLag(lag, page.LagMs)
		rows, err := schema.ParseTally(page.Count, page.Sums)
		return rows, []byte(page.Cursor), err
	})
	if err != nil {
		return nil, err
	}
	reply := &api.QueryReply{Cursor: string(cursor), StoppedEarly: len(cursor) > 0, LagMs: lag}
	reply.Inexact = req.Index != "" && (req.Inexact || version.Lacks(d.View().Format, version.ExactWalks))
	reply.Count, reply.Sums = uint64(total.Count), total.Sums(len(req.Sum))
	return reply, nil
}

// indexOf returns the index that a query names.
func (d *Dispatcher) indexOf(ctx context.Context, req *api.QueryRequest) (x *schema.Index, local bool, _ error) {
	if err := d.resolve(ctx, d.Deadline(ctx, time.Now()), func(view *topology.View) (err error) {
		x, local, err = d.compiledIndex(view, req.Table, req.Index)
		return err
	}); err != nil {
		return nil, false, WithCause(ctx, err)
	}
	return x, local, nil
}

// compiledIndex returns an index that answers queries, whether it is local or not.
func (d *Dispatcher) compiledIndex(view *topology.View, tableName, name string) (x *schema.Index, local bool, err error) {
	if _, x, err = d.readyIndex(view, tableName, name); !errors.Is(err, errAtBase) {
		return x, false, err
	}
	table := view.TableNamed(tableName)
	return schema.NewIndex(table, topology.LocalIndexNamed(table, name).Definition), true, nil
}

// census begins the census for a query of an index, or goes on with it. That of a local index reads only one partition.
func (d *Dispatcher) census(b *budget, req *api.QueryRequest) (*api.QueryReply, error) {
	if err := d.refreshIfLacking(b.context(), version.AssumedIndexes); err != nil {
		return nil, err
	}
	x, local, err := d.indexOf(b.context(), req)
	if err != nil {
		return nil, err
	}
	if mayScan, checks := b.whole.Value(scanCheckKey{}).(func(context.Context) error); checks && !local {
		if err := mayScan(b.context()); err != nil {
			return nil, err
		}
	}
	query, resumed := req.CloneVT(), schema.IsCensusCursor(req.Cursor)
	if resumed {
		query.Cursor = ""
	}
	var at schema.CensusPlace
	p, err := x.Plan(query)
	if err == nil && resumed {
		at, err = p.ResumeCensus(req.Cursor)
	}
	if err != nil {
		return nil, err
	}
	p.Format = d.View().Format
	if !resumed && version.Has(p.Format, version.ExactWalks) {
		at.Walk = req.Cursor
	}
	lagMs := new(uint32)
	assumed := &api.AssumedIndex{Name: req.Index, Rows: x.RowsIdentity()}
	count := d.censusOfTable(p, p.RowsOf, &api.ScanRequest{Table: req.Table, Filter: req.Where()}, assumed, lagMs)
	if local {
		count = d.censusOfPartition(p, req, lagMs)
	}
	b.advanced = !resumed // To have come to the census is a step.
	ended := false
	total, cursor, err := addUp(b, at.InTable, func(ctx context.Context, cursor []byte) (rows schema.Tally, next []byte, err error) {
		rows, next, err = count(ctx, cursor)
		ended = err == nil && len(next) == 0
		return rows, next, err
	})
	if isForbidden(err) && resumed && len(at.InTable) == 0 {
		// The call that gave out this cursor had no time left to learn that its caller may not scan.
		if query.Cursor, query.After = at.Walk, at.After; beginsAlike(x, query, p) {
			return d.countPages(b, query)
		}
	}
	if err == nil && ended && at.Walk != "" && !req.Inexact && x.OrderBit() != 0 {
		err = d.confirmWalk(b, req, at.Walk)
	}
	if err != nil {
		return nil, err
	}
	reply := &api.QueryReply{StoppedEarly: !ended, LagMs: lagMs}
	p.SetTally(reply, total)
	if !ended {
		next := schema.CensusPlace{InTable: cursor, Walk: at.Walk}
		if len(cursor) == 0 && version.Has(p.Format, version.LastingCursors) {
			if next.After = at.After; !resumed {
				next.After = req.After
			}
		}
		reply.Cursor = p.CensusCursor(next)
	}
	return reply, nil
}

// beginsAlike reports whether a query has the whole range of a census, which `after` may have narrowed.
func beginsAlike(x *schema.Index, query *api.QueryRequest, census *schema.Plan) bool {
	p, err := x.Plan(query)
	return err == nil && bytes.Equal(p.Lo, census.Lo) && bytes.Equal(p.Hi, census.Hi)
}

// confirmWalk fails if a row has crossed the cursor after which a census has just counted. The table may have shown
// a move that the index has yet to hear of, so it asks until the index has caught up with this moment.
func (d *Dispatcher) confirmWalk(b *budget, req *api.QueryRequest, cursor string) error {
	const pause = 20 * time.Millisecond
	asked, counted := req.CloneVT(), time.Now()
	asked.Cursor, asked.Limit, asked.Total, asked.Filter = cursor, 1, false, nil
	for {
		sent := time.Now()
		page, err := d.page(b.whole, asked)
		if err != nil || page.LagMs != nil && time.Duration(*page.LagMs)*time.Millisecond <= sent.Sub(counted) {
			return err
		}
		select {
		case <-time.After(pause):
		case <-b.whole.Done():
			return api.Errorf(api.Error_NOT_CURRENT, "index %q is too far behind to tell whether a row has crossed the cursor; try again", req.Index)
		}
	}
}

// censusOfPartition raises lagMs to that of its pages, which only a standby has. So does censusOfTable.
func (d *Dispatcher) censusOfPartition(p *schema.Plan, req *api.QueryRequest, lagMs *uint32) countPage {
	return func(ctx context.Context, cursor []byte) (schema.Tally, []byte, error) {
		page, err := d.page(ctx, &api.QueryRequest{
			Table: req.Table, Match: req.Match, Filter: req.Filter, Tokens: req.Tokens,
			Project: p.CensusPaths(), Limit: schema.MaxLimit, Cursor: string(cursor),
		})
		*lagMs = max(*lagMs, page.GetLagMs())
		rows, ambiguous := rowsOfAll(p, p.RowsOf, page.GetRecords())
		return rows, []byte(page.GetCursor()), cmp.Or(err, ambiguous)
	}
}

// censusOfTable works out the rows by this copy of the catalog, so its scans name the index that they assume. Shards that
// are too old to check that leave it to the caller, which must have read the catalog.
func (d *Dispatcher) censusOfTable(p *schema.Plan, rowsOf func(record.Doc) uint64, table *api.ScanRequest, assumed *api.AssumedIndex, lagMs *uint32,
) countPage {
	charged := 0 // Each page takes the memory of the last.
	return func(ctx context.Context, cursor []byte) (schema.Tally, []byte, error) {
		asked := table.CloneVT()
		asked.Project, asked.Limit, asked.Cursor = p.CensusPaths(), schema.MaxLimit, cursor
		s, err := d.newScan(asked)
		if err != nil {
			return schema.Tally{}, nil, err
		}
		s.charged, s.assumes = charged, assumed
		page, err := s.read(ctx)
		charged, *lagMs = s.charged, max(*lagMs, page.GetLagMs())
		rows, ambiguous := rowsOfAll(p, rowsOf, page.GetRecords())
		return rows, page.GetCursor(), cmp.Or(err, ambiguous)
	}
}

func rowsOfAll(p *schema.Plan, rowsOf func(record.Doc) uint64, records [][]byte) (rows schema.Tally, err error) {
	for _, doc := range records {
		if n := rowsOf(doc); n > 0 {
			err = cmp.Or(err, p.Tally(&rows, doc, int64(n)))
		}
	}
	return rows, err
}

// census counts the rest of an index, or of a segment. No one shard could, since a record may move from one value to another.
func (s *scan) census(b *budget) (*api.ScanReply, error) {
	p, err := s.order.ScanPlan(&api.ScanRequest{Span: s.segment, Count: true, Project: s.req.Project, Filter: s.req.Filter})
	if err != nil {
		return nil, err
	}
	rowsOf, err := s.rowsBeyondPlace(p)
	if err != nil {
		return nil, err
	}
	table := &api.ScanRequest{Table: s.req.Table, Filter: s.req.Filter, Tokens: s.req.Tokens, Bulk: s.req.Bulk}
	if s.order.Local() {
		table.Segment, table.Segments = s.req.Segment, s.req.Segments
	}
	lagMs := new(uint32)
	assumed := &api.AssumedIndex{Name: s.req.Index, Rows: s.order.RowsIdentity()}
	total, inTable, err := addUp(b, s.at.inTable, s.censusOfTable(p, rowsOf, table, assumed, lagMs))
	if err != nil {
		return nil, err
	}
	s.page.LagMs = greaterLag(s.page.LagMs, lagMs)
	s.page.Count, s.at.inTable = uint64(total.Count), inTable
	if s.page.StoppedEarly = len(s.at.inTable) > 0; s.page.StoppedEarly {
		if version.Lacks(s.View().Format, version.ExactCounts) {
			s.page.Count, s.at.inTable, s.page.Inexact = 0, nil, true
		}
		s.page.Cursor = s.at.encode(s.req)
	}
	return s.page, nil
}

// rowsBeyondPlace returns what counts those of a record's rows in a segment that the scan has yet to pass.
func (s *scan) rowsBeyondPlace(segment *schema.Plan) (func(record.Doc) uint64, error) {
	rest, err := s.order.ScanPlan(&api.ScanRequest{Span: s.span, Cursor: s.at.after})
	return func(doc record.Doc) uint64 {
		// Only a local index has further spans, and its rows have the hashes of their records.
		if s.span.Last < s.segment.Last {
			if key, err := schema.Key(s.table, doc); err == nil && schema.RecordHash(s.table, key) > s.span.Last {
				return segment.RowsOf(doc)
			}
		}
		return rest.RowsOf(doc)
	}, err
}
