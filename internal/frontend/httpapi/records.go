package httpapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

type getBody struct {
	common
	Key record.Doc `json:"key"`
}

// row has a version only if its record is whole.
type row struct {
	record  record.Doc
	version api.LSN
	// lag is only for a standby's answer to a get.
	lag *uint32
}

func rowOf(reply *api.GetReply) row {
	if reply == nil {
		return row{}
	}
	return row{reply.Record, reply.Version, reply.LagMs}
}

func (r row) size() int { return len(r.record) }

func (r row) appendJSON(dst []byte) []byte {
	dst = r.record.AppendJSON(append(dst, `{"record":`...))
	if r.version != 0 {
		dst = strconv.AppendUint(append(dst, `,"version":`...), uint64(r.version), 10)
	}
	if r.lag != nil {
		dst = strconv.AppendUint(append(dst, `,"lag_ms":`...), uint64(*r.lag), 10)
	}
	return append(dst, '}')
}

func (s server) get(c call, t target, b getBody) {
	s.backend.GetThen(c.ctx, &api.GetRequest{Table: t.table, Key: b.Key}, func(reply *api.GetReply, err error) {
		c.answer(rowOf(reply), err)
	})
}

type scanBody struct {
	common
	reading
	Segment  uint32 `json:"segment"`
	Segments uint32 `json:"segments"`
}

type page struct {
	records      [][]byte
	versions     []api.LSN
	cursor       string
	previous     string
	stoppedEarly bool
	inexact      bool
	// The count is shown if it was asked for, and the lag if the page is of an index or a query.
	count              uint64
	lag                *uint32
	showCount, showLag bool
	// sums has a number for each of the summed fields.
	summed, sums []string
	showSums     bool
}

func (p page) size() (bytes int) {
	for _, doc := range p.records {
		bytes += len(doc)
	}
	return bytes
}

func (p page) appendJSON(dst []byte) []byte {
	dst = append(dst, `{"rows":[`...)
	for i, doc := range p.records {
		r := row{record: doc}
		if i < len(p.versions) {
			r.version = p.versions[i]
		}
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = r.appendJSON(dst)
	}
	dst = append(dst, ']')
	if p.cursor != "" {
		dst = strconv.AppendQuote(append(dst, `,"cursor":`...), p.cursor) // It is base64.
	}
	if p.previous != "" {
		dst = strconv.AppendQuote(append(dst, `,"previous_cursor":`...), p.previous)
	}
	if p.stoppedEarly {
		dst = append(dst, `,"stopped_early":true`...)
	}
	if p.inexact {
		dst = append(dst, `,"inexact":true`...)
	}
	if p.showCount {
		dst = strconv.AppendUint(append(dst, `,"count":`...), p.count, 10)
	}
	if p.showSums {
		dst = append(dst, `,"sum":{`...)
		for i, sum := range p.sums {
			if i > 0 {
				dst = append(dst, ',')
			}
			dst, _ = jsontext.AppendQuote(dst, p.summed[i]) // It is valid UTF-8.
			dst = append(append(dst, ':'), sum...)
		}
		dst = append(dst, '}')
	}
	if p.showLag && p.lag == nil {
		dst = append(dst, `,"lag_ms":null`...)
	} else if p.showLag {
		dst = strconv.AppendUint(append(dst, `,"lag_ms":`...), uint64(*p.lag), 10)
	}
	return append(dst, '}')
}

func scanCursor(text string) ([]byte, error) {
	cursor, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil {
		return nil, invalid("the cursor is damaged: pass it on exactly as the last page returned it")
	}
	return cursor, nil
}

func (s server) scan(ctx context.Context, t target, b scanBody) (page, error) {
	cursor, err := scanCursor(b.Cursor)
	if err != nil {
		return page{}, err
	}
	filter, err := b.Filter.tree("filter")
	if err != nil {
		return page{}, err
	}
	reply, err := s.backend.Scan(ctx, &api.ScanRequest{
		Table: t.table, Index: t.index, Segment: b.Segment, Segments: b.Segments, Cursor: cursor, Inexact: b.Inexact,
		Filter: filter, Limit: b.Limit, Full: b.Full, After: b.After, Project: b.Project, Count: b.Count, MaxBytes: b.MaxBytes,
	})
	return page{
		records: reply.GetRecords(), versions: reply.GetVersions(), cursor: base64.RawURLEncoding.EncodeToString(reply.GetCursor()),
		count: reply.GetCount(), showCount: b.Count, lag: cmp.Or(reply, &api.ScanReply{}).LagMs, showLag: t.index != "" || reply.GetLagMs() > 0,
		stoppedEarly: reply.GetStoppedEarly(), inexact: reply.GetInexact(),
	}, err
}

func missing(field string) error { return invalid("field %q is missing", field) }
