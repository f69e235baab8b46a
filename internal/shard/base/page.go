package base

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A page is read after a barrier and without a break, so it shows the shard as it was at one instant.
// That holds up the lane, so a page ends short, with a cursor, once it has examined this much.
const maxExaminedRows, maxExaminedBytes = 2048, schema.MaxPageBytes

// While the lane has other clients, a page of a bulk scan has at most so many rows, and its caller asks again.
const busyBulkRows = 64

func (r *reads) scan(req *shard.Request, s *api.ScanRequest) {
	byShard := s.Span == nil && r.term.View().Shard(r.id).GetChild() // schema/shardcursor.go tells why.
	if byShard {
		key, err := schema.ParseShardCursor(r.id, s.Cursor)
		if r.cameOfMerge() {
			// The client asks for this shard's first page both at its start and where one of its parents began.
			err = api.Errorf(api.Error_INVALID, "the table was resharded by a merge, after which this client would repeat rows: upgrade it")
		}
		if err != nil {
			req.Fail(shard.AsError(err))
			return
		}
		s = s.CloneVT()
		s.Cursor = key
	}
	o, p, err := r.planOf(s, nil)
	if err == nil && s.Span != nil && !r.ownsSpan(s.Span) {
		err = api.Errorf(api.Error_INVALID, "the span does not belong to shard %d", r.id)
	}
	if err == nil && !r.acceptsTokens(req, s.Tokens) {
		return
	}
	var pg page
	if err == nil {
		if s.Bulk && r.term.Allowance(cause.Export, 0) < sched.IdleShare {
			p.Limit = min(p.Limit, busyBulkRows)
		}
		pg, err = r.readPage(o, p)
	}
	if err != nil {
		req.Fail(shard.AsError(err))
		return
	}
	reply := p.AsScan(pg.QueryReply, pg.keys, pg.end)
	if byShard {
		reply.Cursor = schema.ShardCursor(r.id, pg.end)
	}
	r.send(req, &wire.Reply{Result: &wire.Reply_Scan{Scan: reply}}, func(changed []byte) bool {
		return o.local || bytes.Compare(changed, p.Lo) >= 0 && (pg.end == nil || bytes.Compare(changed, pg.end) <= 0)
	})
}

// cameOfMerge reports whether some ancestor began inside this shard's range.
func (m *machine) cameOfMerge() bool {
	return slices.ContainsFunc(m.timelines.Ancestors, func(a *wire.Ancestor) bool {
		return a.FirstHash > 0 && m.ownsSpan(&api.HashSpan{First: a.FirstHash - 1, Last: a.FirstHash})
	})
}

func (m *machine) ownsSpan(span *api.HashSpan) bool {
	owner, whole := schema.SpanShard(m.table, span)
	return whole && owner == m.id
}

// query waits for no token, since it reflects every write that was acknowledged before it and has not been lost.
func (r *reads) query(req *shard.Request) {
	o, p, err := r.planOf(nil, req.GetQuery())
	if err != nil {
		req.Fail(shard.AsError(err))
		return
	}
	if err := r.owns(p.Value, nil); err != nil {
		req.Fail(err)
		return
	}
	if !r.acceptsTokens(req, req.GetQuery().Tokens) {
		return
	}
	pg, err := r.readPage(o, p)
	if err != nil {
		req.Fail(shard.AsError(err))
		return
	}
	if p.Exact() && !r.state.RecordsMoves {
		req.Fail(schema.MovesUnrecorded(r.id))
		return
	}
	stamp, followsOn := r.stampOf(o, p)
	if !followsOn {
		req.Fail(schema.CursorCrossed(req.GetQuery().Index, len(req.GetQuery().Tokens) > 0))
		return
	}
	p.Finish(pg.QueryReply, pg.end, stamp)
	r.send(req, &wire.Reply{Result: &wire.Reply_Query{Query: pg.QueryReply}}, func(changed []byte) bool {
		return bytes.HasPrefix(changed, p.Value)
	})
}

// planOf checks a scan, or if that is nil a query.
func (m *machine) planOf(s *api.ScanRequest, q *api.QueryRequest) (o order, p *schema.Plan, err error) {
	if s.GetRowsOf() != 0 {
		o, err = m.orderOfRows(s.Index, s.RowsOf)
	} else {
		o, err = m.orderNamed(cmp.Or(s.GetIndex(), q.GetIndex()))
	}
	if assumed := s.GetAssumes(); err == nil && assumed != nil {
		_, err = m.orderOfRows(assumed.Name, assumed.Rows)
	}
	switch {
	case err != nil:
	case s == nil:
		p, err = o.Plan(q)
	case o.rowsOf != nil:
		p, err = o.rowsOf.TableScanPlan(o.Index, s)
	default:
		p, err = o.ScanPlan(s)
	}
	if err == nil && s != nil {
		p.MaxBytes = min(p.MaxBytes, maxReplyBytes) // The caller may join it to the pages of other shards.
	}
	return o, p, err
}

type page struct {
	*api.QueryReply
	keys [][]byte
	// end is the key after which further rows may lie, or nil if there are none.
	end  []byte
	size int
}

func (pg *page) fills(p *schema.Plan) bool { return len(pg.keys) == p.Limit || pg.size >= p.MaxBytes }

// add copies a row, which has some fields unless the plan asks for whole records.
func (pg *page) add(p *schema.Plan, key, fields []byte, stored *wire.Stored) {
	if p.Whole {
		fields, pg.Versions = stored.Record, append(pg.Versions, stored.Version)
	}
	both := slices.Concat(key, fields)
	pg.keys, pg.Records = append(pg.keys, both[:len(key):len(key)]), append(pg.Records, both[len(key):])
	pg.size += len(fields)
}

// addAll adds the rows that one record has in an index, and reports whether the page had room for all.
func (pg *page) addAll(p *schema.Plan, rows []schema.Entry, stored *wire.Stored) bool {
	for _, row := range rows {
		if pg.fills(p) {
			pg.end = pg.keys[len(pg.keys)-1]
			return false
		}
		pg.add(p, row.Key, row.Fields, stored)
	}
	return true
}

func (r *reads) readPage(o order, p *schema.Plan) (pg page, err error) {
	pg.QueryReply = &api.QueryReply{LagMs: new(uint32)}
	p.SetFormat(r.term.View().Format, r.state.RecordsMoves)
	var last []byte
	var examined, examinedBytes, hidden int
	r.visit(o, p, func(key []byte, stored *wire.Stored) bool {
		full := pg.fills(p)
		searchedEnough := examined >= maxExaminedRows || examinedBytes >= maxExaminedBytes || p.Spent()
		if full || searchedEnough || hidden*hiddenRowBytes >= maxReplyBytes {
			pg.end, pg.StoppedEarly = last, !full
			return false
		}
		last = cmp.Or(o.rowsOf, o.Index).AppendEndOfRecord(last[:0], key)
		examined++
		if stored.Version == 0 { // A tombstone hides it.
			hidden++
			return true
		}
		examinedBytes += len(stored.Record)
		accepted := p.Spans(key)
		if accepted && r.locks.Withholds() {
			if refusal := r.locks.Withheld(o.recordKey(key), stored.Record); refusal != nil {
				err = refusal
				return false
			}
		}
		var rows []schema.Entry
		if accepted && o.rowsOf != nil {
			rows = o.rowsOf.RowsInTable(p, stored.Record, key)
			accepted, examined = len(rows) > 0, examined+max(len(rows)-1, 0) // A filter may refuse all the entries of a long list.
		}
		if accepted {
			accepted, err = p.Accepts(stored.Record)
		}
		if !accepted {
			return err == nil
		}
		if o.rowsOf != nil {
			return pg.addAll(p, rows, stored)
		}
		var e schema.Entry
		if !p.Whole {
			e, _, _ = o.Entry(stored.Record, o.RecordKey(key))
		}
		pg.add(p, key, e.Fields, stored)
		return true
	})
	return pg, cmp.Or(err, p.Trim(pg.QueryReply))
}

// visit lends each key of a plan's range in turn, with its record.
func (m *machine) visit(o order, p *schema.Plan, visit func(key []byte, stored *wire.Stored) bool) {
	if !o.local && !p.Descending {
		m.recordReader().Scan(p.Lo, p.Hi, visit)
		return
	}
	var stored wire.Stored
	o.scanRows(m.space, p, func(key, row []byte) bool {
		recordKey := o.recordKey(key)
		if o.local {
			row = m.space.Get(m.rowKey(recordPrefix, recordKey))
			invariant.Check(row != nil, "an entry of a local index has a record")
		}
		m.recordReader().Decode(&stored, recordKey, row)
		return visit(key, &stored)
	})
}

func (o order) recordKey(key []byte) []byte {
	if o.local {
		return o.RecordKey(key)
	}
	return key
}

func (o order) scanRows(r kv.Reader, p *schema.Plan, visit func(key, row []byte) bool) {
	r.Scan(slices.Concat(o.prefix, p.Lo), slices.Concat(o.prefix, p.Hi), p.Descending, func(key, row []byte) bool {
		return visit(key[len(o.prefix):], row)
	})
}

// prefetchPage returns the engine's reads for a scan or a query, but for those of patches.
func (m *machine) prefetchPage(req *shard.Request) func(kv.Reader) {
	o, p, err := m.planOf(req.GetScan(), req.GetQuery())
	if err != nil {
		return nil
	}
	rows, size := p.Limit, p.MaxBytes
	if p.Filtered() || o.rowsOf != nil {
		rows, size = maxExaminedRows, maxExaminedBytes
	}
	return func(r kv.Reader) {
		rows, size, examined := rows, size, 0
		o.scanRows(r, p, func(key, row []byte) bool {
			if o.local {
				row = r.Get(append([]byte{recordPrefix}, o.RecordKey(key)...))
			}
			if p.Spans(key) {
				rows--
			}
			examined, size = examined+1, size-len(row)
			return rows >= 0 && size >= 0 && examined <= maxExaminedRows
		})
	}
}
